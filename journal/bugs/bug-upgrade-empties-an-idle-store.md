# An upgrade without its stores could begin an idle shard again

**Found by** an independent model tester of the operator's tools, by reading. We showed it in the simulation, on a log of the earlier format, and not on real processes.

**Cause.** Once a store has been idle for a whole turn of the log, the log keeps only its last position. Release 0.2.0 wrote no commit index with that. A replica without rows took the position for one that may never have
committed, and began again empty. If all three were upgraded before `stores/` was mounted, nothing was left to say that the shard had held orders.

**Fix.** A log frees only what a checkpoint covers, so the base of an undamaged one is committed. The replica now counts as one whose rows are lost, and its shard answers 503 until they are back.

**Test.** `DamagedCopiesTest.anIdleStoreOfAnEarlierReleaseDoesNotBeginAgainWithoutItsRows`. It cost nothing.
