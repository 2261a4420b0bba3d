# A clock that jumped ahead deleted restore points

**Found by** a model tester, by reading.

**How it showed.** In the simulation, two jumps of an hour deleted files that were three minutes old, with `backup-keep=30min`.

**Cause.** A base's age was the leader's time of day less the base's.

**Fix.** Each segment carries the time for which leaders have shipped the group, by their monotonic clocks (`BackupAge`). A base replaces older files only once it is old enough by that measure too.
Asking a majority for the time was turned down, since nodes share their source of time, and a lone node has nobody to ask.

**Test.** `BackupTest.clocksThatJumpAheadExpireNothing`.

**Cost.** Files, and erased data in them, stay longer by a shard's downtime, and by up to ten minutes for each change of an idle shard's leader. An idle shard writes a segment every ten minutes. The count begins at cluster version 5, so nothing expires for one `backup-keep` after that.
