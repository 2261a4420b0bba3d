# After a restore, a call without an outcome hid its order (B84)

**Found by** a model tester, who read it in the code (K91).

**How it showed.** An adapter answered 409 when recovery closed the key of a booking or an authorization. If the order was lost or cancelled, or was renewing its hold, it and its customer's list got 503 for as long as that lasted.

**Cause.** Recovery could hand an open key only to a step that was to make that very call. We had thought that a lost order's ending depends on its booking. But an adapter that has no verdict has given the nodes none, so no history has confirmed the order by it, and cancelling is right whatever the outcome.

**Fix.** A call without an outcome counts as an effect that may stand, as it does outside a recovery. The step keeps its key, and the undo of that key closes it. The hold reads `unknown` meanwhile. An order may have several open keys, so that the undo can be in doubt too. No format has changed.

**Cost.** A lost order whose booking turns out to have been made is cancelled and unbooked. It used to be confirmed, once the adapter knew.

**What is left.** Three cases still hide their order: a confirmed order's new authorization, the void by which a renewal begins, and an adapter that answers 503 and not 409. The last is an outage. The other two were only read.

**Tests.** In `UnclosedKeyTest`: `aLostOrderIsShownThoughItsCallHasNoOutcome`, `soIsACancelledOne`, `soIsOneWhoseUndoHasNoOutcomeEither` and `anOrderIsShownThoughItsRenewalHasNoOutcomeAndIsThenChargedOnce`. The script is `lost_order_without_an_outcome_is_hidden.py` in `experiments/finds/0.7.0/waits-and-refunds`.
