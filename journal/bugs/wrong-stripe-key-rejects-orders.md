# A Stripe key of another account rejected every order

**Found by** a model tester (K67).

**How it showed.** The adapter ran for 20 s with a valid key of the wrong account. All 100 waiting orders were rejected for good, and the health check passed.

**Cause.** Such a key knows no customer, and an unknown customer was a decline.

**Fix.** Before its first intent, and in its health check, a process reads the latest intent of its database. If Stripe doesn't know that, orders wait as in an outage, and the log says why.
An unknown customer or card is declined only once that read has worked, and never if Stripe says that it exists in live mode. In the same run no order is now rejected. [The options](../stripe-errors.md).

**Tests.** `StripeAdapterTest.aKeyOfAnotherAccountDeclinesNothingAndFailsTheHealthCheck` and `aTestKeyThatWasLeftInPlaceDeclinesNoLiveCustomer`. The case of an unknown customer on an empty database
became `anUnknownCustomerIsDeclinedOnlyOnceTheKeyHasKnownAnother`.

**Cost.** A database serves one account and mode. On a new one, an order of an unknown customer waits until any other order has reached Stripe.
