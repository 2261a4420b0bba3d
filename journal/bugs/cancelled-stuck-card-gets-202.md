# A card that was never sent got 202 once its stuck order was cancelled

**Found by** a model tester (B28), in [find 3](../../experiments/finds/0.7.0/state/REPORT.md).

**Cause.** A stuck order's card counted as tried, so that an earlier 202 could be repeated, whether or not anybody had got one.

**Fix.** The card is marked when a request is told that the replay will try it. Any other card gets 409 once its order has ended.

**Tests.** `CheckoutTest.aCardThatWasNeverSentIsRefusedOnceItsStuckOrderIsCancelled` failed before. P34 of `verify` and D27 of the outside check excused any order that had been stuck. They now excuse a repeat only if an earlier request for that card found the order stuck, or may have and lost its answer.

**Cost.** If the bank declines a card and no look-up brings that news within the whole budget, a cancellation leaves that card with 409, although the bank saw it.
