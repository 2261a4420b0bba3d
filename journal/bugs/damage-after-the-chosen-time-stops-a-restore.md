# Damage after the chosen time stopped a restore, even with `--skip-damaged`

**Found by** a model tester (K87).

**How it showed.** Each segment from after the time of `--before` was damaged alone. 3 of 21 stopped the restore, whose message advised the option that it had been given.

**Cause.** The bisection for that time read segments without the handler of damage. So did the step back to an earlier base.

**Fix.** `SegmentSearch` goes round a segment that it can't read, and reports it only if it may have been early enough. It finds a chain's first segment by listing, so a time beyond `backup-keep` is now named as such.

**Test.** `BackupTest.damageAfterTheChosenTimeStopsNoRestore`.

**Cost.** Three more listings for each chain that is searched.
