# A failed write stopped a shard's backup for good

**Found by** a model tester (K60).

**How it showed.** The backup's folder gave errors for 3 s, from the middle of a write. That shard's backup never went on, and a restore lost 10 of 10 baskets that were 40 s old.

**Cause.** The failed write could not delete its `.partial` file. Every retry wanted to create that same name, and refused since it existed. The simulated store had no partial files.

**Fix.** Each upload's partial file has a random name. Reusing the leftover was turned down: a try that hangs and then wakes would rename its successor's half-written file. A retry first deletes what earlier tries have left.

**Test.** `ObjectStoreTest.whatAFailedWriteHasLeftStopsNoLaterWrite`. The simulated store can now fail halfway and late, which `BackupTest.aStoreInTroubleShowsInTheStatusHoldsUpNoOrderAndCatchesUp` plays.

**Cost.** A listing before each retry.
