# Long polls kept their places after their callers had hung up

**Found by** a model tester, on 0.7.0.

**How it showed.** A crowd held 70,400 polls with `wait=60s` on each node, and closed its connections. For the next 33 s nearly every other long poll got 503.

**Cause.** Nothing told `Requests` or the leader's `RequestServer` of a hang-up. Both counted the poll against their limits until its wait had ended.

**Fix.** A hang-up ends the wait, and the poll is answered as things stand. Another node's leader hears of it in the message `end_wait`. That may overtake a question that is still in the leader's queue, so the leader remembers the latest ids that it could not match.
Dropping the poll would save one read. But each closed tab would then count as a 503, and an HTTP/1.1 caller that has only closed its own side would get no order.

**Tests.** `ReadFloodTest.aLongPollWhoseCallerHangsUpGivesItsMemoryBack` and `SagaTest.aForwardedRequestWhoseWaitIsEndedIsAnsweredAtOnce`.

**Afterwards,** `abandoned_polls_stay.py` passed on a saturated machine. No poll got `overloaded`, but 52 of 120 got `unavailable` in the first 7 s, beside a collection of 2.3 s.

**Cost.** The read that would have come at the wait's end comes earlier, and a forwarded one costs a small message. If that is lost, or the leader still runs release 0.6.0, the poll keeps its place as before.
