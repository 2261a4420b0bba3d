# A guest's refused card made the order stuck

**Found by** a model tester (B34).

**How it showed.** A guest gave a used card again. The order read `stuck`, though a try was left.

**Cause.** Stripe's refusal names no code or parameter, and the adapter judged such a refusal only for a saved card.

**Fix.** For a guest's card, a refusal with neither is a decline. One that has a code or a parameter which the adapter doesn't know still parks the order, since it may be the shop's fault.

**Tests.** `StripeShopperTest.aGuestsCardThatStripeRefusesWithoutACodeIsDeclined`. It was not tried against Stripe itself.

**Cost.** If Stripe refused all requests in that form, guests' cards would be declined.
