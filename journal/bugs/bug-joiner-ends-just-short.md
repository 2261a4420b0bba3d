# A joiner on a small disk ends just short of room

**Found by** an independent model reader of changed tests. It has been shown in the simulation only.

**How it showed.** With the [fix for repairs](bug-repair-closes-the-shop.md), `FullDiskTest`'s joiner had 15.7 MB free a minute after it joined, where it is short below 16.8 MB.

**Cause.** We had guessed that a snapshot grows after it is judged, which was wrong. The joiner took the lead of its new store, and wrote 4.5 MB at once. That went into two segments of 512 KiB, which grew to 3.8 and 1.2 MB. The log counted
its segments and not their bytes, so it went on to its full number, and reused the large ones for ever. It was heading for twice the size that had been left for it. A log whose size is lowered keeps its larger segments in the same way.

**Fix.** A segment counts for its size, both toward the log's and toward the checkpoint that frees it. One that has outgrown its size by half is deleted and not reused.

**A short history (K43).** A store with fewer than 2,048 entries came from the leader's log, and was taken without a look at its size. It now comes as a snapshot, which is measured, if its checkpoint covers over 1 MiB of entries.
`FullDiskTest.aJoinerTakesNoShortHistoryOfLargeOrdersThatLeavesItShort` fails without that.

**A recent burst (B85).** What came after the leader's last checkpoint was still sent from the log, unmeasured. For a learner the whole log now counts toward that 1 MiB, and a snapshot's offer says how many bytes of rows its source has yet to write.
The joiner adds those to the files' size. A source that has no checkpoint at all writes one first, which takes about 3 s. A checkpoint before every snapshot would be exact, but would add that wait to each store of a repair.
`aJoinerTakesNoRecentBurstThatLeavesItShort` fails without that. A source of release 0.6.0 names no such bytes.

**Tests.** `FullDiskTest.aJoinerTakesNoStoreThatLeavesItShortOfTheRoomToMerge` and `SharedLogTest.aSegmentThatHasOutgrownItsSizeCountsForThatAndIsNotReused`.

**Cost.** After a burst the log reaches back only as far as its stated size, so a peer that is behind needs a snapshot sooner.
