# One customer's requests made others' refunds of archived orders fail

**Found by** a model tester, on real processes. It is K93, and is fixed.

**How it showed.** A storefront repeated the cancellation of one large archived order 200 times a second. Of 60 other customers' refunds, 56 got 503 although the archive was healthy.

**Cause.** Reads of the archive are limited for each customer. `Recalled.customerOf` named the customer only for placing and reading, from the time when only operators changed orders. All other requests shared the empty name.

**Fix.** Every request about an order counts against its own customer. It costs nothing.

**Test.** `RecalledTest`. The tester's case now passes.
