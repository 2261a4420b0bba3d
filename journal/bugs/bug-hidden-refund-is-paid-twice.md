# A refund that nobody could see was entered again, and paid twice

K59, found by a model tester in release 0.4.0.

**How it showed.** With payment down, a refund got 503 and the order read `refunds: []`. The console offered the whole amount again, under a new key. Both refunds were paid when payment came back.

**Cause.** A change is committed as a wish until a provider has its note. Wishes were hidden, so that no restore could lose anything that a reader had seen. But they took effect unasked. Cancellations, dismissals and shipments were hidden in the same way.

**Fix.** Every wish raises the version and shows in `pending_changes`. A wished refund also reads `pending` in `refunds`. Recovery keeps the wishes that the backup has. [Showing what waits](../pending-changes.md) has the options.

**Test.** `RefundsTest.aRefundIsShownAtOnceAndPaidOnlyOnceTheProviderHasItsNote`, `NotesTest`, `ShipmentsTest` and `RecoveredChangesTest`. `StripeAdapterIT` and the browser tests each make a refund and a cancellation in an outage.

**Cost.** Each read tests three more fields, and each change takes one more version. Wishes show only from cluster version 5, since a leader of 0.4.0 would show the same version without them.
