# A parent deleted the only copy of its child's old orders

**Found by** a model tester, on real processes (B17).

**How it showed.** A cluster was restored with `--open-early`, and a shard split while files were absent. The new half lacked them for longer than `backup-keep`. Its parent then deleted the restored base, so 120 confirmed orders were on no node and in no base, and the backup could not be restored at all.

**Cause.** A child without a base is restored from its parent's, and fetches absent files from it. The parent's expiry looked only at its own bases. Anything else that kept a child from its first base did the same to the backup.

**Fix.** A parent keeps a base from before a fork, and the log since, until the child has deleted the beginning of its own log (`DependentChildren`). The child does that only behind a base of its own that is older than `backup-keep`, and only once its own children allow it, so one rule covers all generations.
Waiting only for the child's first base would not do: a restore to a time just before that base still needs the parent's files. Files that are older than that base from before the fork expire as usual.

We did not also hold splits up while files are absent. One file that is damaged for good would then stop all splits.

**Tests.** `EarlyRestoreTest.aParentKeepsTheBaseFromWhichItsChildHasYetToFetchFiles`, and in `NewShardTest`, `filesAreKeptForAShardThatHasNoBaseAndDeletedOnceItHas` and `aTimeBeforeAChildsFirstBaseCanBeRestoredForAsLongAsTheBackupIsKept`. Each failed before the fix.

**On real processes.** The script passes unchanged.

**Cost.** A parent's files from before a split stay for as long as its child has no base, and `backup-keep` longer. At first a parent that was held back waited a whole period for its next deletion, which an existing test of expiry caught. It now looks again each minute.
