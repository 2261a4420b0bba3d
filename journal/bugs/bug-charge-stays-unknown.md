# After a restore, a failed capture read `unknown` for good

**Found by** an independent model tester of the fixes for restores, on real processes.

**How it showed.** An order was stuck in the copy, and its capture was refused since. It was confirmed again and got its dead letter, but read `charge: unknown` and not `failed`.

**Cause.** An open order whose look-up shows a capture is marked, so that it claims nothing. Its confirmation kept the mark, and no further look-up followed.

**Fix.** The confirmation of an order that has been looked up clears the mark.

**Test.** `SameEndingTest.aConfirmedOrderWhoseCaptureWasRefusedStaysConfirmed` now asserts the charge too.
