# A card that a restore had lost got 202 and was never tried

**Found by** a model tester, with `same_card_is_never_tried_after_a_restore.py` in `experiments/finds/0.7.0/stripe`.

**How it showed.** A shopper's second card failed its challenge, and the nodes were restored to before that card. The order asked for a card again. The same card then got 202 under every new key, and the provider never saw it.

**Cause.** [A recovery knows a lost card only by its token](bug-untried-card-gets-202.md), so every request with that token was taken for a repeat.

**Fix.** Such a request is a repeat only while the order does not ask for a card. Otherwise the card is tried, and stored with its new key.

**Test.** `CheckoutTest.aCardThatARestoreHasLostCanBeGivenAgain`.

**Cost.** A true repeat of the lost request now uses up a try. It gets 202 as before, and the card is one that the shopper gave for this order. Letting the lost card adopt the first key that comes would save that try, but would tell a shopper that a card had been tried when it had not.
