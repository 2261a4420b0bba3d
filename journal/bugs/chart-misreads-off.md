# B47: `backup: off` in the chart turned a backup on

**Found by** a model tester, after public reports of other charts.

**How it showed.** The pod got `LARKSPUR_BACKUP=false`, and the cluster backed up to a folder named `false`.

**Cause.** YAML reads `off` as a boolean, and the template printed any value without a check. The same mistake lay one step further: `--archive off` named a folder `off`, though the setting takes that word for no archive.

**Fix.** A boolean is passed on only for the options that are flags. For `archive`, `backup` and `feed`, false becomes `off`. Any other boolean is refused by its option's name. A schema refuses unknown names and other wrong types, and `--archive off` means no archive.

**Tests.** The chart's cases in `deploy/test`, and `ArchiveOptionsTest.offIsNoFolder`.

**Cost.** A `values.yaml` with a name that the chart never read is now refused. CI installs Helm.
