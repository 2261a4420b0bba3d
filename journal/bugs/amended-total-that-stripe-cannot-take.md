# An amendment left a total that Stripe can't take (B15)

**Found by** two model testers.

**How it showed.** An order in MGA was amended to a fraction of an ariary. It was confirmed, its capture was answered `no_hold`, and a replay voided the good hold.

**Cause.** Only the authorization checked the total against Stripe's units, and the capture had no verdict for an amount that it couldn't express.

**Fix.** An adapter declares such a step as an ability, `amount_step:MGA:100`, and the nodes refuse an amendment that doesn't keep to it. A capture that Stripe can't make for its amount is refused with the code `unsupported_amount`, and its hold stands.
Rounding in the adapter would have needed no declaration, but the order would then show another sum than the card.

**Tests.** `DisagreeingAdapterTest.anAmendmentMustLeaveATotalThatPaymentCanCount`, and `StripeStatesTest.aTotalThatStripeCannotCaptureIsRefusedAndItsHoldIsNotDenied`.

**Cost.** None.

**What is left.** No source was found on whether Stripe's least charge applies to a capture, and that sum depends on the account's currency. So no amendment is refused for it. If Stripe refuses such a capture, the order gets the same letter.
