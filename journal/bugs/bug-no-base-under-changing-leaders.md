# A shard whose leader kept changing got no full copy

**Found by** the backup's author (K12).

**How it showed.** In the simulation, with terms of 8 s and a store that took 8 s for each step of a base, there was nothing to restore after two minutes.

**Cause.** The end of a term abandoned the base, and a chain without a base was not continued.

**Fix.** A base is a copy of files that are already linked on the node's disk, so it needs no lead. Its writer announces it in a segment, and finishes it whatever becomes of the term. Later leaders continue the chain, look for the manifests of announced bases, and name the first that is finished.
Going on with another node's parts is not possible, since replicas' files differ. A base that no chain has named never replaces older files.

**Test.** `BackupTest.aBaseThatTakesLongerThanAnyTermIsFinishedAllTheSame`.

**Cost.** Each replica may upload a base at once, and the spare ones stay until they expire. A restart still abandons that node's. It needs cluster version 5.
