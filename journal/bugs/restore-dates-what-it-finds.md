# A recovery dated what it had only read (B36)

**Found by** two model testers.

**How it showed.** An order was captured, the nodes were restored to before that, and its `history` gave the capture the time of the recovery. The exports of both days had that sale. A booking that was heard of after its hold had expired had the time of the confirmation.

**Cause.** Every fact was dated when it was applied. A look-up has no times, so for a recovery that is only the time at which it has learnt of the fact.

**Fix.** `StoredOrder.applyUndated` is for all that a recovery reads from the providers, and the API shows `null` as the time. A wait that ends with such a fact has no `ended_at` either. What the recovery itself does, such as parking the order, keeps its time, so the order is still exported for that day.
A booking that must wait for a new hold enters the history at once.

Asking adapters for each verdict's time would have kept more, but it needs every adapter to change, and those that didn't would still need this rule.

**Test.** `WrongAfterARestoreTest.aCaptureIsNotExportedAgainForTheTimeOfItsRecovery` and `LateBookingTimeTest`.

**Cost.** `at` can be null from cluster version 7. The unknown time is the largest that an entry can hold, which release 0.6.0 would show as a date.
