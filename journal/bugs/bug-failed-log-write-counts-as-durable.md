# A failed write of the log counted as durable

**Found by** a model tester (K58).

**How it showed.** One write of the log failed with EIO while the loop ran late. An order then got 202 with one copy on three nodes, and with none on a lone node. The lone node also refused to start again, since its log had a hole.

**Cause.** The sync thread and the loop may both ask for a frame's outcome. `FrameWrite` remembered only a `RuntimeException`, and the disk throws an `Error`. So the second caller did the work again, with a buffer that was now empty, and Linux reported that sync as a success.
Answers left before the sync thread's failure had halted the node. Failed syncs, full disks, votes and followers' acknowledgements all went through the same lines.

No seed showed it, because no seed's disk ever failed and went on: a loss of power ends the process within the call. The one test of a failed sync had a single caller. A `StorageFailure` that reached a simulated loop failed the run, so no such fault could be scheduled.

**Fix.** `FrameWrite` remembers whatever was thrown, and throws it to every caller. The log begins no frame until the one before has finished, so nothing later can count. The failure is never passed on as `DiskFull`, which callers wait out.

The other places that catch `RuntimeException` were read. Those around rules, decoders and HTTP handlers let an `Error` reach the loop, which halts, as they should. `Worker` already remembered both kinds.

**Test.** `FailedSyncTest.aFrameThatFailedOnTheSyncThreadNeverCountsAsDurable` and `norDoesOneThatFoundTheDiskFull`. The simulated disk can now fail any write, sync, rename, link or deletion halfway, and the loop may hear of it late.
Without the fix, `RandomFaultsTest.oneReplicaSurvivesCallsThatFailHalfway` fails on 21 of 25 seeds with the lone node's own message, and `threeReplicasSurviveCallsThatFailHalfway` on 2. With it, 200 seeds of each pass.
The fault was not added to the whole cluster's `Fault` list, since that would change every seed's plan.

**Cost.** None.
