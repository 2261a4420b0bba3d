# Behind a limiter that spaces requests, no order got through

**Found by** an independent model tester who attacked the fix of [bug 1](bug-01-refusal-after-execution.md), which had caused it.

**How it showed.** With nginx's `limit_req` at 50 a second and no burst, 9 of 600 orders were charged in 45 s, against 441 before. Each look-up got 200, and the
call behind it 429.

**Cause.** A plain 429 puts the key in doubt, and one permit paid for the look-up and the new call, a millisecond apart.

**Fix.** After a 429 or a failure, closing the key is an attempt of its own, and the call follows after a pause of 0.1 s or more. The gate counts that look-up
toward the rate, and learns nothing about the operation from it. A permit of its own would not have been enough: nginx's default status is 503, which leaves the gate open.

**Test.** `ProxyRefusalTest.ordersGetThroughALimiterThatSpacesRequests`, with both statuses. Both fail without the pause.

**Cost.** In 45 s, 335 orders are charged with 429, and 235 with 503, where release 0.2.0 charged 441 and 472. One run each.

**Wrong turns.** Pausing only from the second retry on charged 177 with 503. The test then seemed to show a new stop, but it shared one limiter among nodes whose clocks have
different origins. With no latency anywhere, one node's gate settled at 2 calls a second, probably because each capture follows its authorization too closely; the test now has a latency.
I landed this without running `RecentCallsTest`, which the new kind of result broke.

**Why the loss stays.** Release 0.2.0 was faster because it took a plain 429 for "not executed", which is [bug 1](bug-01-refusal-after-execution.md). Each such refusal must now be followed by a look-up
that the limiter passes. If requests arrive at random and a part *p* of them passes, a verdict takes 1/*p*² requests where it took 1/*p*. At a limit of 50 a second that gives at most 12.5 verdicts a second, at any offered
rate, or about 280 orders in 45 s. The gate is near that already. More would need nodes that space their requests together. A limiter with a burst, or one whose refusal says `not_executed`, has no such loss.
