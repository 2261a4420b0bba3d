# A removed card read as an outage

**Found by** a model tester (K96).

**How it showed.** An order with a detached card read `payment_unavailable`, got stuck, and got stuck again after a replay.

**Cause.** Only a 400 that named one of four parameters was a decline, and this one names none.

**Fix.** After any other 400 the adapter reads the card, and declines it if it is not the customer's. The order is now rejected. [What this assumes of Stripe](../stripe-errors.md).

**Tests.** `StripeAdapterTest.aRemovedCardIsDeclined`, `aCardThatIsRemovedJustBeforeItsConfirmationIsDeclinedUnderTheNextKey` and `aRefusalWithNoCauseDeclinesNoSavedCard`.

**Cost.** One read for each such refusal, for which a restricted key needs the permission.
