# `next_attempt_at` stayed in the past

**Found by** an independent model tester, in a recorded load.

**How it showed.** Orders whose retry was due but held at the gate showed a time up to 38 s ago.

**Cause.** Only an outage's clock or a new step cleared the time, and a call that waits for its turn tells intake nothing.

**Fix.** The first read after that time clears it, as a change with a new version. **Test.** `IntakeTest.aNextAttemptThatHasPassedIsNotShown`. **Cost.** One write for each round of back-off in which somebody reads the order.
