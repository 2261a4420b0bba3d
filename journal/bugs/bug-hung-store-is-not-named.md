# `status` named no cause while a store hung

**Found by** a model tester, on real processes.

**How it showed.** While the folder of the archive or the backup hung, `status` gave no reason for it.

**Cause.** Trouble was the last failure, and a call that hangs never fails. The simulated stores could not hang, so no test saw it.

**Fix.** The check of the archive's label and the backup's work on segments are always short, so their workers complain every 10 s of a piece that has not ended. A limit on all work would raise false alarms, since reading a large base takes minutes.
An idle shard touches the backup's segments only every ten minutes, so it may notice that late. It then has nothing unshipped.

**Test.** `ArchiveGapTest.anArchiveThatHangsIsNamedThoughNobodyReadsIt`, and `BackupTest.aStoreInTroubleShowsInTheStatusHoldsUpNoOrderAndCatchesUp` with `HANGING`. The seeds' fault `ARCHIVE_AWAY` now hangs the archive one time in three.
