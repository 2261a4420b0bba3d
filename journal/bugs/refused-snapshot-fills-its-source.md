# B67: a refused snapshot left its source short of disk

**Found by** `FullDiskTest`, which failed beside an unrelated fix. A model tester traced it, and wrote the fix.

**How it showed.** While a repair waited for room, sound nodes fell below their reserve for up to 10 s at a time, and refused orders.

**Cause.** A node without room asked for the snapshot every 30 s, refused it within milliseconds, and never said so. The source kept the export for its lease, and with it the files that a merge had replaced. The test looked at the disks only once, so the release passed it by luck.

**Fix.** The reader withdraws its request, and the source deletes the export at once. A node of 0.6.0 takes that message for a repeated request.

**Test.** `FullDiskTest.aRefusedSnapshotNeverLeavesItsSourceShort`, which looks ten times a second.

**Cost.** One small message for each refusal.

**What is left,** by reading. The source reads a whole store before it lists its files, and holds them for that long.
