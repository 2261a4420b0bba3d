# After an unfinished `recover`, `restore` called a sound backup damaged

**Found by** a model tester, on real processes.

**How it showed.** After a restore to before two splits, only shard 0 opened. The next `restore` said that shard 2 was missing.

**Cause.** Shard 1's latest chain still counted on a split that shard 0's new history lacked, which looks like lost files.

**Fix.** It is no damage if an earlier timeline of the parent has that split. By the same mistake, a child's latest chain could be that of another history's shard of the same number. The restore now goes back to the child that the parent names.

**Tests.** `UnevenBackupTest.aBackupIsSoundThoughOnlyOneShardHasShippedSinceSplitsWereUndone` and `aParentIsRestoredWithItsOwnChildThoughAnotherOfThatNumberHasShippedLater`.

**Cost.** In those cases `restore` reads the ends of earlier chains.
