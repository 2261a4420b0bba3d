# A refund or a shipment that was refused took effect

**Found by** seed 9201025 of the simulation. A shipment got 409 `not_confirmed`, and a list showed it a moment later.

**Cause.** A forwarded write is addressed to one term, which takes it at most once. But a request counted as a write only if it was a new order or could not be repeated. Refunds and shipments have keys, so they can be repeated,
and they travelled as reads. If one copy was refused and another came after the order had moved on, the second took effect.

**Fix.** A service now says which of its requests are writes, and intake names these two as well.

**Test.** `CancelAndRefundTest.aLateCopyOfARefundThatWasRefusedPaysNothing`. Without the fix, several of its 49 orders were refunded under a key that had got 409.

## The same from outside the cluster

A change of timing made that test fail again, for another reason. A client's try timed out, its resend under the same key got 409 `not_charged`, and the first try then arrived, just after the capture. The client had gone on to a new key, so the order was refunded twice.

Orders have been safe from this since [nodes lend them a token](../lending-a-token.md), and we had not thought of it for refunds and shipments. Both now go through the same fence. Refusing a refused key for good would also have worked behind a proxy,
but needs storage for each refusal, and would break the natural loop that resends one key until the order is charged. Callers can't yet carry the token themselves on these two routes, so a try that a proxy holds up can still take effect.

The first version shared the fence's 1,024 rows with orders. Refunds are refused in a healthy shop too, so a few new orders then got 503, which the outside check found in six scenarios. They now have rows of their own.

## Behind a proxy, in 0.5.0

A shard now [lists its refused keys](../refusals-that-stand.md), and both routes take the caller's token (K9). The tests are `LateRequestTest.aRefundThatAProxyHeldUpPaysNothingAfterARefusal` and `aShipmentThatAProxyHeldUpIsNotAddedAfterARefusal`.

Reading every other refusal showed the same mistake twice more. A held replay with a new card could charge it after its resend got `capture_not_failed`, and a held dismissal could follow `not_dismissible`. Both now pass the fence if they have a key, as `RefusalsTest` shows.
A refused cancellation needs none, since a final order stays final.

The console keeps one key for a refund's dialog, so a corrected amount would have got `stale_token`. It now comes back with the token.
