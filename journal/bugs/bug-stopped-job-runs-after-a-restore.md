# A stopped bulk cancellation ran again after a restore

K117, found by a model tester in release 0.4.0.

**How it showed.** The stop got 200, the nodes were lost, and the restored cluster cancelled all 600 orders.

**Cause.** `backup-wait` held a job's start but not its stop. And no provider knows of a stop, so any backup from before one has a running job.

**Fix.** A stop waits for the backup too, and recovery stops every running job. An upgrade loses no history, and stops none.

**Test.** `RecoveredChangesTest.aJobThatWasRunningInTheBackupIsStopped`.

**Cost.** After a restore an operator starts the jobs again that are still wanted.
