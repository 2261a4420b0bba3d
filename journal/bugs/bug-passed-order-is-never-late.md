# An order that had passed a wait never raised `order_waiting`

**Found by** a model tester (B42).

**How it showed.** An order was pending for 30 s after its wait, and the report stayed all-clear.

**Cause.** Ages were kept by the order's stamp, so orders that had waited were left out.

**Fix.** `ResumedAges` lists them by the end of their wait.

**Tests.** `ResumedAgesTest`.

**Cost.** A row for each order while it is pending after a wait. It needs cluster version 7.
