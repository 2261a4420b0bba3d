# After a restore, `up --nodes` failed on a leftover folder

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node joined after the backup and was drained before the restore. The next `up --nodes` started it on its old folder, and it exited with 78.

**Cause.** `up` set aside only the folders of nodes that cluster.json still listed.

**Fix.** If a node that is to arrive refuses its folder, and the map puts no replica on it, `up` moves the folder aside and starts the node on a new one. The node is the judge,
so this also covers one that was drained before the backup and resumed after it.

**Test.** `UpSettingsIT.aRestoredClusterGrowsPastTheFolderOfANodeThatCameAndWentAfterTheBackup`.
