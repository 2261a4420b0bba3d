# `restore` printed too late a time

**Found by** a model tester, on real processes.

**How it showed.** The nodes were lost while the backup caught up after an outage. An erasure from 11 to 14 s before the printed time was undone, so the operator would not repeat it.

**Cause.** The time was that at which the last segment was cut, even if that segment left entries behind.

**Fix.** Such a segment also says when the log was last complete, and `restore` prints that. Entries have no times, and sampling them would cost memory through an outage, only to repeat fewer erasures.

**Test.** `UnevenBackupTest.aRestoreWhileTheBackupCatchesUpNamesATimeUpToWhichAllIsBack`.

**Cost.** The time can be too early by the outage's length. Segments that 0.4.0 wrote keep the old error.
