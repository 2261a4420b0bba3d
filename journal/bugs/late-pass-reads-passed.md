# A pass that had been refused read `passed` after a recovery (B94)

**Found by** the simulation.

**Cause.** A pass and a cancellation each take effect when their note is answered. The provider keeps both notes, and they don't show which answer the shard heard first.

**Fix.** From cluster version 7 a pass that still awaits its note takes no effect once a cancellation has been accepted. The outcome is then known when the cancellation's note is asked for, and that note's key names the waits. A recovery leaves those passes out, with their amendments. A memo could not carry this, since a cancellation's memo is taken by the feed's partitions.

**Test.** `WrongAfterARestoreTest.aWaitWhosePassWasRefusedReadsClosedAfterEachRecovery`.

**Cost.** A pass that races a cancellation gets `wait_closed` a little more often.

**What is left.** A rejection has no note. An early pass that is overtaken by a decline can still read `passed` after a recovery, which `aWaitWhosePassADeclineHasOvertakenReadsClosedAfterARecovery` shows.
