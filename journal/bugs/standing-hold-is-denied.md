# A capture got no_hold while the hold stood (B13)

**Found by** a model tester.

**How it showed.** The adapter's database was restored from a dump that was taken while a confirmation was at the bank. The capture was answered `no_hold`, and the replay that its letter asked for cancelled the good hold.

**Cause.** The restored key had a plan and no verdict. It counted as known, so the provider was not asked, and only an undo settled such a key first.

**Fix.** Before a capture, a resume or a dispatch, the library asks the provider about the call that it depends on unless that has a verdict, and settles it.

**Test.** `RestoredDatabaseTest.aHoldWhoseVerdictIsLostIsNotDenied`.

**Cost.** None for a key that has its verdict.
