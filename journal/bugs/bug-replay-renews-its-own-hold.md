# A replay got stuck on the hold that it had just made

**Found by** seed 9323335 at 8418f306, in a model developer's sweep.

**How it showed.** After a cold start, an order that was stuck at payment was replayed, authorized, reserved and booked. It then read `stuck` with `hold_expired`, one second into a hold of eight.
It takes services on different nodes, and holds of under an hour.

**Cause.** After a cold start such a replay may renew its hold, since payment may adopt an old one. Payment's news of a live hold withdrew that leave only if the order was still at payment, and
stock's news had overtaken it. At the booking intake asked for a renewal, and payment [refused a second hold](bug-one-replay-two-holds.md).

**Fix.** The booking of an order whose last replay began at payment renews only a hold that has expired. That is what happens when the news comes in order.

**Wrong guess.** Letting payment's news withdraw the leave at any step. The booking's news can overtake it too.

**Test.** `IntakeTest.aReplayAtPaymentAfterAColdStartIsConfirmedWhicheverNewsComesFirst`.
On six real nodes, with intake frozen during 60 replays and one of its nodes killed, 18 orders got stuck before the fix and none after.

**Cost.** None.
