# A new card had no author

**Found by** a model tester (B41).

**How it showed.** A member of staff passed the wait `payment` with another card, and no record named them.

**Cause.** The card's request recorded nothing that other passes do.

**Fix.** It is recorded as a pass of `payment`: on the order, on the wait, in the feed, and for an operator in `/v1/actions`.

**Tests.** `OutcomesTest.aNewCardHasItsAuthor`.

**Cost.** None.
