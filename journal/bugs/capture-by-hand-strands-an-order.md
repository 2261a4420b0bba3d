# A capture by hand stranded an order (B14)

**Found by** a model tester.

**How it showed.** A waiting order's hold was captured in Stripe's Dashboard. Its renewal's void was answered `already_captured`, and the order was `stuck` for good. And an amended order whose whole hold was captured and refunded by hand could never be charged.

**Cause.** The payment step took `already_captured` for a refusal, whatever the void was for. The adapter told its own capture from another by the intent's amount, which is not the total of an amended order.

**Fix.** If a void that makes way for another hold finds the old one captured, the step keeps that as a hold which doesn't expire. The order's capture then checks the amount. The adapter compares a capture with what the order has last asked to capture.

**Tests.** `DisagreeingAdapterTest.aHoldThatIsCapturedByHandIsKeptInPlaceOfItsRenewal`, and `StripeStatesTest.anAmendedOrdersWholeHoldThatIsCapturedAndRefundedByHandMakesWayToo`.

**Cost.** A void reads one more row. The kept hold is given 400 days, since intake takes an expiry of 0 for one that it doesn't know yet.
