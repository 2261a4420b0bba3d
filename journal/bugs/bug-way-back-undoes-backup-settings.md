# The way back to 0.4.0 undid the backup's settings after a restore

**Found by** a model tester, on real processes. It came with [the fix of restored settings](restore-undoes-a-later-setting.md).

**How it showed.** A cluster was restored at cluster version 4, and then went back to 0.4.0. No file was edited, yet `backup-wait` went off and the backup returned to a place that it had left.

**Cause.** A restored founder declares the backup's latest settings in place of its stale options, and the directory recorded those as the founder's options. Release 0.4.0 takes an option that differs from the recorded one for an edit, and obeys it.

**Fix.** Once the settings are filled, the founder declares its true options. Only a stop between the two declarations leaves the wrong record, until its next start on this release.

**Test.** `BackupTest.aRestoreToAnEarlierTimeUndoesNoLaterChangeOfTheSettings` compares the records. The tester's `way_back_undoes_backup_settings.py` passes.
