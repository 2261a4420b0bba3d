# B67: a sound backup was refused after several restores

**Found by** the simulation, in seed 394009930003. A model tester traced it, and wrote the fix.

**How it showed.** The third restore of a run said that a shard had no base. The first had gone back to before that shard's split, and the second had taken the split again.

**Cause.** A child without a base needs its parent's log up to the fork. `RestorePath` looked only at the parent's chain before its base, which belonged to the timeline without the split.

**Fix.** It goes on back until a chain has split this very child off.

**Test.** `BackupTest.aChildWithoutABaseComesBackThoughARestoreToBeforeItsSplitLiesBetween`.

**Cost.** None.
