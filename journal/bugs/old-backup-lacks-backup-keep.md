# A restore of 0.4.0's backup forgets `backup-keep`

**Found by** a model tester, twice ([the report](../../experiments/finds/releases/REPORT.md)). The setting goes back to 168h without a word.

**Cause.** Release 0.4.0 did not store it in the backup.

**Fix.** `restore` refuses such a backup until `--backup-keep` is given. `EarlierReleasesIT` tests that.
