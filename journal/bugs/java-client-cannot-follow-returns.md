# The Java client could not retry a refund as the manual says

**Found by** a model tester.

**How it showed.** A program could not read `owed_refunds`, and so did not know what a failed refund still owed. Nor could it send `"retry_of": []`, so the console suspected each of its refunds of being a retry.

**Cause.** `Order` lacked the field, and the client leaves every empty list out of a request.

**Fix.** `Order.owedRefunds` has the debts. `NewRefund.retryOf` is sent whenever it is not null, and the constructor of 0.6.0 leaves it null, so those requests are as they were.

**Tests.** `OrderClientTest.aRefundSaysWhetherItIsARetryOnlyIfItsCallerDoes` fails without the fix, and `anOrderListsWhatItsFailedRefundsOwe` does not compile. The manual's example also ran against three nodes.
