# An order that waited for a delivery was rejected as sold out

**Found by** a model tester (B33).

**How it showed.** Just after another order had found the item sold out, an order with a wait before `stock` was rejected at once.

**Cause.** Only an order that was held back before payment skipped the check.

**Fix.** Every order whose waits hold stock back skips it.

**Tests.** `SoldOutTest.anOrderThatWaitsForADeliveryIsNotCheckedBeforeThat`.

**Cost.** Such an order of a sold-out item gets a hold and a void.
