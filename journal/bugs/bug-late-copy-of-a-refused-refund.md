# A refund or a shipment that was refused took effect

**Found by** seed 9201025 of the simulation. A shipment got 409 `not_confirmed`, and a list showed it a moment later.

**Cause.** A forwarded write is addressed to one term, which takes it at most once. But a request counted as a write only if it was a new order or could not be repeated. Refunds and shipments have keys, so they can be repeated,
and they travelled as reads. If one copy was refused and another came after the order had moved on, the second took effect.

**Fix.** A service now says which of its requests are writes, and intake names these two as well.

**Test.** `CancelAndRefundTest.aLateCopyOfARefundThatWasRefusedPaysNothing`. Without the fix, several of its 49 orders were refunded under a key that had got 409.
