# A removed card read as an outage

**Found by** a model tester (K96).

**How it showed.** An order with a detached card read `payment_unavailable`, got stuck, and got stuck again after a replay.

**Cause.** Only a 400 that named one of four parameters was a decline, and this one names none.

**Fix.** After any other 400 the adapter reads the card, and declines it if it is not the customer's. The order is now rejected. [What this assumes of Stripe](../stripe-errors.md).

**Tests.** `StripeAdapterTest.aRemovedCardIsDeclined`, `aCardThatIsRemovedJustBeforeItsConfirmationIsDeclinedUnderTheNextKey` and `aRefusalWithNoCauseDeclinesNoSavedCard`.

**Cost.** One read for each such refusal, for which a restricted key needs the permission.

## A saved method that is no card

A later model tester found the same for Link or a bank account, whose customer is right. The adapter now also declines by the method's `type`, and declines a confirmation that gets `payment_intent_incompatible_payment_method`.
Public reports show Stripe's refusal, but not at which step it comes, so both are covered and neither is confirmed. The test is `StripeAdapterTest.aMethodThatIsNoCardIsDeclined`.
