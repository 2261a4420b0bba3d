# A joiner on a small disk ends just short of room

**Found by** an independent model reader of changed tests. It has been shown in the simulation only.

**How it showed.** With the [fix for repairs](bug-repair-closes-the-shop.md), `FullDiskTest`'s joiner had 15.7 MB free a minute after it joined, where it is short below 16.8 MB.

**Cause.** We had guessed that a snapshot grows after it is judged, which was wrong. The joiner took the lead of its new store, and wrote 4.5 MB at once. That went into two segments of 512 KiB, which grew to 3.8 and 1.2 MB. The log counted
its segments and not their bytes, so it went on to its full number, and reused the large ones for ever. It was heading for twice the size that had been left for it. A log whose size is lowered keeps its larger segments in the same way.

**Fix.** A segment counts for its size, both toward the log's and toward the checkpoint that frees it. One that has outgrown its size by half is deleted and not reused.

**Not covered.** A burst can still leave a node short until its next checkpoint. A store with fewer than 2,048 entries comes from the leader's log, and is taken without a look at its size.

**Tests.** `FullDiskTest.aJoinerTakesNoStoreThatLeavesItShortOfTheRoomToMerge` and `SharedLogTest.aSegmentThatHasOutgrownItsSizeCountsForThatAndIsNotReused`.

**Cost.** After a burst the log reaches back only as far as its stated size, so a peer that is behind needs a snapshot sooner.
