# A node that joins on a missing folder has no disk guard

**Found by** two independent model testers, of the core and of the operator's tools.

**How it showed.** A joiner whose `--data-dir` did not exist yet accepted orders down to 3 MiB free, and died of a full disk.

**Cause.** `DiskRoom` read the disk's size once, before the folder was made. Java gives 0 for a missing path, so every threshold was 0.

**Fix.** The size is read at each look, from the nearest folder that exists. A volume that is grown is noticed too.

**Test.** `DiskRoomTest.guardsAFolderThatDidNotExistAtTheStart`.

**Cost.** None that we could see.
