# A look-up that failed at payment was blamed on the warehouse

**Found by** three independent model testers, each as a lead. It was then reproduced in the simulation.

**How it showed.** After a restart of all nodes with payment down, orders at the warehouse read `warehouse_unavailable` or `delayed` until they got stuck. The warehouse was healthy.

**Cause.** The warehouse's steps look an order up at payment first, and reported no failure of that. An outage of the warehouse from before the restart also never ended, since only a call or an idle step's health check ended it.

**Fix.** The failure is reported as payment's, and a step whose look-ups fail there asks the warehouse's health check. An order whose look-up has had no turn at the gate keeps its last reason.

**Test.** `RestartInOutageTest.aLookUpThatFailsAtPaymentIsNotBlamedOnTheWarehouse`.

**Cost.** One write for each such failure, which the gate paces, and one more field in an event.

**What is left.** A new model tester found that 43 of 60 orders still blamed the warehouse after 40 s, since only probes are let through. There was no time for a second fix, which would need a clock for the other provider's outage.
`RestartInOutageTest.aWholeBacklogAtTheWarehouseBlamesPaymentForItsLookUps` is expected to fail. In one of that tester's runs, 1,448 of 3,000 such orders were not stuck 26 s past their budget.
That did not repeat after [later changes to the dispatcher](bug-look-ups-starve-behind-a-backlog.md), in one run on real processes and in three scripts of the simulation, and its cause is not known.
