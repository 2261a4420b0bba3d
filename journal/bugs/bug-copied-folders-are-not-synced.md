# A power cut destroyed folders that had just been copied back

**Found by** a model tester (K115).

**How it showed.** Folders were copied back, marked, started and recovered, and took 20 orders. All nodes lost power 20 s after the copy. On ext4 the copied files were then empty, on all three replicas. A cut could also undo the last step of `restore --dir`.

**Cause.** A start synced the log, and trusted every other file as it found it. `restore --dir` never synced the folder into which it had moved the nodes' folders.

**Fix.** Marking a copy, and every start, sync all files and folders of the data folder, through links too. The commands that move a node's folder sync the folders above it.

**Test.** `DataFolderTest.aCopyIsMadeDurableWhenItIsMarked`.

**Cost.** One sync for each file at a start.
