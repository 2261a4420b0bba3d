# `next_attempt_at` stayed in the past

**Found by** an independent model tester, in a recorded load.

**How it showed.** Orders whose retry was due but held at the gate showed a time up to 38 s ago.

**Cause.** Only an outage's clock or a new step cleared the time, and a call that waits for its turn tells intake nothing.

**Fix.** The first read after that time clears it, as a change with a new version. **Test.** `IntakeTest.aNextAttemptThatHasPassedIsNotShown`. **Cost.** One write for each round of back-off in which somebody reads the order.

## After a restart of all nodes

An independent model tester of the core saw times over 20 s old, for under a second after such a restart in an outage. The time was derived from the outage's clock, which had stood still and
was not yet set anew. A read now clears that too, once it is 2 s old (`IntakeTest.aNextAttemptFromAnOutageClockThatHasStoodStillIsNotShown`).
