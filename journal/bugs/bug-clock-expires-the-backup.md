# A clock that jumped ahead deleted restore points

**Found by** a model tester, by reading.

**How it showed.** In the simulation, two jumps of an hour deleted files that were three minutes old, with `backup-keep=30min`.

**Cause.** A base's age was the leader's time of day less the base's.

**Fix.** Each segment carries the time for which leaders have shipped the group, by their monotonic clocks (`BackupAge`). A base replaces older files only once it is old enough by that measure too.
Asking a majority for the time was turned down, since nodes share their source of time, and a lone node has nobody to ask.

**Test.** `BackupTest.clocksThatJumpAheadExpireNothing`.

**Cost.** Files, and erased data in them, stay longer by a shard's downtime, and by up to ten minutes for each change of an idle shard's leader. An idle shard writes a segment every ten minutes.

**The fix held up erasures after an upgrade,** as a second model tester showed on real processes. The count began at zero, and so did the age of every older base, so nothing expired for one `backup-keep`. By default an erased address could stay for 15 days, where 8 are promised.
The count now begins at the time of day, which 0.4.0 trusted anyway, and an older base's age is its own time of day. So a clock that is wrong at the very upgrade still counts, as it did before.
`ChainUpkeepTest` failed without this.
