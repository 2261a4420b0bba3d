# B25: an erased order's payment token stayed on the nodes

**Found by** a model tester.

**How it showed.** An order became stuck in the renewal of its hold, and was cancelled while the warehouse failed to unbook. Its erasure got 202, and a table file still had the token 130 s later, with `erase-within=1m`.

**Cause.** The renewal had voided the hold, so intake took the cancelled order for finished. Payment kept its parked authorization until the cancellation had come round through shipping, which waited for the warehouse.

**Fix.** Payment hears of every cancellation, and a step that has heard of one stores no token with a parked call. That is one rule at the one place that stores a step's state, so it also covers a call that is parked after the cancellation.
Refusing the erasure until the unbooking would have kept the address too, for as long as the warehouse was down.

**Test.** `ErasureTest.theTokenOfAParkedRenewalLeavesTheRowsThoughTheUnbookingFails`.

**Cost.** None.
