# A renewal voided its hold, and got no new one until a sale was over

**Found by** a model tester, on real processes. It is B60, together with the timeouts below.

**How it showed.** Payment took 40 calls a second, and a sale asked for more. A waiting order's hold was voided for its renewal. The order had no hold 90 s later, while 1,541 later orders had been charged.

**Cause.** The void was an urgent call. The authorization counted as a replay, and replays go after all new orders.

**Fix.** An authorization that replaces a hold is as urgent as its void, and urgent operations take turns, so the voids can't outrun them. If it must wait, it lies at the head of the queue of second tries, which earlier releases read too.

**Test.** `SlowWaitsTest.aRenewalThatHasVoidedItsHoldGetsANewOneDuringASale` was an expected failure. In `voidsDoNotOutrunTheHoldsThatReplaceThem`, 33 of 60 orders were without a hold at once, and now at most 15 may be. The testers' scripts for this and for the timeouts pass on real processes.

**Cost.** At a provider that is full, renewals share the urgent calls' three quarters of the rate. That includes an operator's replays of orders whose holds have expired.

**What is left.** If authorizations are down while voids work, a renewal still voids its hold, which had at most an hour left.

## Timeouts in an outage

**How it showed.** With over 1,024 orders held up by an outage, a shard handled 50 timeouts a second, where the manual promises 100.

**Cause and fix.** A shard whose window is full took five in each of its ten rounds a second. It now takes ten.

**Test.** `SlowWaitsTest.aNodeHandlesAHundredTimeoutsASecondInAnOutage` was an expected failure.
