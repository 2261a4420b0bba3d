# After a restart, a hold in doubt was not voided while the warehouse was down

**Found by** an independent model tester who kept a record of requests, on real processes.

**How it showed.** All nodes restarted in an outage of payment, and an order with an authorization in doubt got stuck. Payment returned as the warehouse went down, and the hold stayed until that was back.

**Cause.** After a restore a booking may rest on that hold, so the void waited for one look-up at both providers. The warehouse had already shown by itself that there was none.

**Fix.** That answer releases the void. If the warehouse has not answered since the restart, the void still waits for it.

**Test.** `RestartInOutageTest.aHoldInDoubtIsVoidedAsSoonAsPaymentIsBack`.
