# A look-up that failed at payment was blamed on the warehouse

**Found by** three independent model testers, each as a lead. It was then reproduced in the simulation.

**How it showed.** After a restart of all nodes with payment down, orders at the warehouse read `warehouse_unavailable` or `delayed` until they got stuck. The warehouse was healthy.

**Cause.** The warehouse's steps look an order up at payment first, and reported no failure of that. An outage of the warehouse from before the restart also never ended, since only a call or an idle step's health check ended it.

**Fix.** The failure is reported as payment's, and a step whose look-ups fail there asks the warehouse's health check. An order whose look-up has had no turn at the gate keeps its last reason.

**Test.** `RestartInOutageTest.aLookUpThatFailsAtPaymentIsNotBlamedOnTheWarehouse`.

**Cost.** One write for each such failure, which the gate paces, and one more field in an event.
