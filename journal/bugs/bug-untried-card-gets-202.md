# A card got 202 and was never tried, or got 409 and was charged

**Found by** a model tester (B28).

**How it showed.** A card that raced a cancellation, or that a restore caught on its way, got 202 though the provider never had it. A card whose request a restore had lost got `no_card_needed`, and a replay then charged it.

**Cause.** "No longer being tried" was taken for "tried", and a repeat was known only by its key.

**Fix.** A card is marked as untried until payment has a verdict on it, or voids its hold, or the order is stuck with it. Its request waits until the order has ended and payment has had its last word, and then gets 409. A recovery takes the tried cards from the providers' keys, and a repeat is then known by its token.

**Tests.** The last three tests of `CheckoutTest`, P34 of `verify`, and D27 of the outside check.

**Cost.** The mark needs cluster version 7. A card that a recovery brings back keeps 32 bits of its token's hash until the order is erased.

**The same card twice.** A later tester had a shopper give one token twice, and a restore lose the second request. Its repeat got 409 though the card was charged, since the first card hid the second. A recovery now counts a card again whenever it was tried after a failure. The script is `charged_card_is_refused_after_a_restore.py` in `experiments/finds/0.7.0/stripe`, and the test is `CheckoutTest.aCardThatWasGivenTwiceIsNotRefusedOnceARestoreHasLostTheSecondRequest`.
