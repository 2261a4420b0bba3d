# A joiner on a small disk ends just short of room (open)

**Found by** an independent model reader of changed tests. It has been shown in the simulation only.

**How it showed.** With the [fix for repairs](bug-repair-closes-the-shop.md), `FullDiskTest`'s joiner ended 128 KB under the test's line. The test's engine was then made to keep the room for a merge, as a node does, and the case
passed. But its assertion did not count that room. Counted, the joiner has 15.7 MB free a minute after it joined, where it is short below 16.8 MB. The same assertion holds for a repair.

**Cause.** Not traced. A guess: `SnapshotFetcher` judges a store by the files that it is offered first, and later rounds or the log's entries add to them.

**Not fixed**, for lack of time.

**Test.** `FullDiskTest.norOneThatLeavesItShortOfTheRoomToMerge`, expected to fail.
