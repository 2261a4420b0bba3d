# A restore undid later settings, and then deleted the history

**Found by** a model tester (K63, and the restore's part of K72).

**How it showed.** `backup-keep` had been raised to 90 days. A restored cluster took the founders' shorter value, and deleted the older history within 75 s. `restore --before` brought a bucket's revoked keys back.

**Cause.** The backup left out every setting whose name begins with `backup`. The others came from the segment of the chosen time.

**Fix.** A restore takes the settings of shard 0's newest segment, whatever time it restores. `backup-keep` is among them.

The backup's address was harder. If it came back too, a rehearsal without `--detached` would write to the real store, and become the history that the next restore takes. If the files alone decide, a restore moves the backup to a place that was left.
So the files decide whether there is a backup, and any value in them that the old cluster had already left gives way to its latest (`FormerBackup`). A place that it never had counts as the operator's choice.

**Test.** `BackupTest.aRestoreToAnEarlierTimeUndoesNoLaterChangeOfTheSettings` and `aRestoreKeepsTheHistoryForAsLongAsAnOperatorLastSaid`.

**Cost.** `--before` no longer takes a bad change of settings back, and needs the secret of the newest segment too. A backup that only 0.4.0 has written holds no `backup-keep`, so the founders' still counts there.
