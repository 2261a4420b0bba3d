# A move of the archive lost the orders of nodes that were cut off

**Found by** a model tester, on real processes (K108).

**How it showed.** Two of five nodes were cut off while the archive was moved by the manual. They went on archiving to the old place, and 19 of 100 charged orders were deleted with it.

**Cause.** A node took its own settings for the cluster's. The two were a majority of some shards, and each other's witness.

**Fix.** After it has written a batch, and before the shard names it, a node asks the directory whether the settings still name that place. If they do, the files are older than step 2 of any move, so step 3 copies them. See [the decision](../archive-only-copy.md).

**Test.** `ArchiveMoveTest.nodesThatAreCutOffDuringAMoveLeaveNoOrderInTheOldPlace`. On real processes all 100 orders now read 200, and none is only in the old place.

**Cost.** One round trip to the directory for each batch. Nothing is archived without a majority of the directory.
