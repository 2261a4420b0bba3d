# A move of the archive got its all-clear with half a file

**Found by** a model tester, on real processes, in the first fix for K110. No release had it.

**How it showed.** An interrupted copy left half a file in the new place. The shard logged `has all its files`, the old place was deleted, and 18 to 29 of 40 orders were lost.

**Cause.** The check read one byte of each file of orders.

**Fix.** It reads each file whole, and compares its checksum with its name. A damaged file counts as missing.

**Test.** `ArchiveMoveTest.aFileThatAMoveHasCutOffCountsAsMissingUntilItIsReplaced`.

**Cost.** A move reads the whole archive once. A shard's new leader starts over if the all-clear has not yet come.
