# A new data folder could vanish in a power cut

**Found by** an independent model tester of the clients' record, on real processes and a file system that keeps only what was synced.

**How it showed.** `init` made the folder of a cluster of one node, five orders were charged, and the power was cut. The whole folder was gone.

**Cause.** `init` and `up` made their folders without syncing the folder above. A node syncs only the names that it makes itself.

**Fix.** `init`, `up` and every start of a node sync all folders above the data folder that they may write to, whoever made them. `up` does the same for its archive.

**Test.** `DataFolderTest.aFoundedFoldersNameAndThoseAboveItAreSynced`.

**Cost.** A few more syncs at each start.
