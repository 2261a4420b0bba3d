# An erasure deleted the last copy of other customers' orders

**Found by** a model tester, on real processes (K109).

**How it showed.** In three ways, each of which lost all the other orders of one file. A replacement read back wrong and was deleted, after a sibling shard had deleted the original for it. A sweep checked its replacement in the old place, learnt of a move, and deleted in the new one. A sweep relied on a replacement whose writer had died before the sync, and the power was cut.

**Cause.** A sweeper trusted files that others had written, and the store was picked anew for each call.

**Fix.** A version is deleted only for a later one that the same sweeper wrote and read back. A replacement that reads back wrong stays until a later one replaces it. Each piece of work keeps to one `Home`, and the directory confirms it between the write and the deletion. See [the decision](../archive-only-copy.md).

**Test.** `FileEraserTest.aBadReadBackDeletesNoReplacementThatAnotherSweeperHasFound` and `aReplacementThatACrashMayHaveLeftUnsyncedIsNotReliedOn`, and `ErasureTest.aSweepThatLearnsOfAMoveDuringItsLastReadDeletesNothingInTheNewPlace`. All three cases pass on real processes.

**Cost.** One more replacement is written after a crash. Erasing from the archive needs a majority of the directory.
