# The shopper's page took an order that a restore had lost for an outage

**Found by** an independent model tester of the clients and connectors, by reading.

**How it showed.** The order's 404 read "We can't reach the shop", and stopped the refresh of older open orders. Its card stayed.

**Cause.** Every failure but a refused token counted as no answer.

**Fix.** The card goes, and the page says that an order can no longer be found.

**Test.** "an order that is no longer found" in `tests/pages/truth.test.js`.
