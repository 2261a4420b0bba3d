# A reservation stayed queued after every fault had ended

**Found by** the simulation, in seed 9232916 at d09c0a17. [The fix of K90](bug-cancelled-order-never-sticks.md) made it.

**How it showed.** The services ran apart, and payment threw on one customer's events until the storm ended. Three minutes later, stock still had a `reserve` of a cancelled order in its queue of retries. The run never came to rest, so nothing was replayed.

**Cause.** A call is held back while its order's cancellation waits for a note. Stock heard of the wish from intake, but of the note only through payment, which had parked the cancellation.
So the call waited for its whole retry budget, or for a replay if it had never failed. Shipping had the same fault.

**Fix.** Stock and shipping end such a call when they hear `OrderCancelled` from intake. The undoing still passes from step to step, and so waits for the replay of payment's dead letter.

Treating that event as payment's word would have needed no new state. But each step would then pass the cancellation on twice, and the second could reach an order that has finished. The new state needs cluster version 5.

Seed 9249979 at 3d1e7e03 left a call queued at payment itself. A step therefore also ends the call when its own note is answered.

**Tests.** `CostOfAnOutageTest.aCancelledOrdersCallEndsThoughPaymentCannotHandleTheCancellation` and `aCancelledOrdersAuthorizationEndsOncePaymentHasItsNote`. It was not shown on real processes, since no answer shows a queued call.

**Cost.** Stock takes one more event for each cancelled order.
