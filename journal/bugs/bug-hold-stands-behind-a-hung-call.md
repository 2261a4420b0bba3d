# A cancelled order's hold stood while its reservation hung

K53. A model noted it when it wrote [the withdrawal of calls](../withdrawing-a-call.md).

**How it showed.** The warehouse hung, and an order was cancelled. Its card kept the hold for the whole retry budget.

**Cause.** No call in doubt was withdrawn, since goods must not ship without a hold. But a reservation ships nothing.

**Fix.** A reservation is withdrawn though it is in doubt. Stock parks it, as it does at the end of a budget, and the `release` closes its key once the warehouse is back. The void does not wait for that. A request that is in flight still runs to its time-out.

**Tests.** `CostOfAnOutageTest.aCancelledOrdersHoldIsVoidedWhileItsReservationHangs` and `aReservationThatIsWithdrawnInDoubtIsReleased`. On real processes, `experiments/finds/money/holds.py hang` (at commit 185d7e7a).

**Cost.** None.

**What is left.** The hold still waits for a booking in doubt, until the warehouse answers. That booking can execute at any time before the hold's end, and no message reaches the warehouse. A void would therefore let goods be booked without a hold.
`aCancelledOrdersHoldIsVoidedWhileItsBookingHangs` is expected to fail.
