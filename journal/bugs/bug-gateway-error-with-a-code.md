# The Java client took a gateway's JSON error for the API's own

**Found by** an independent model tester of the clients and connectors, by reading.

**How it showed.** A proxy's 500 with `{"code": …}` made `place` throw, which says that no order was made, although the proxy may have passed the request on.

**Cause.** Any body with a `code` counted as the API's.

**Fix.** It must be `application/problem+json` and have one of the API's codes. Anything else decides nothing. So does a code of a later release, which is the safe side.

**Test.** `OrderClientTest.aProxysOwnAnswerDecidesNothingEvenWithAnErrorCode`.
