# A look-up that failed at payment was blamed on the warehouse

**Found by** three independent model testers, each as a lead. It was then reproduced in the simulation.

**How it showed.** After a restart of all nodes with payment down, orders at the warehouse read `warehouse_unavailable` or `delayed` until they got stuck. The warehouse was healthy.

**Cause.** The warehouse's steps look an order up at payment first, and reported no failure of that. An outage of the warehouse from before the restart also never ended, since only a call or an idle step's health check ended it.

**Fix.** The failure is reported as payment's, and a step whose look-ups fail there asks the warehouse's health check. An order whose look-up has had no turn at the gate keeps its last reason.

**Test.** `RestartInOutageTest.aLookUpThatFailsAtPaymentIsNotBlamedOnTheWarehouse`.

**Cost.** One write for each such failure, which the gate paces, and one more field in an event.

## The rest of the backlog

A new model tester found that 43 of 60 orders still blamed the warehouse after 40 s. In one run, 1,448 of 3,000 were also not stuck 26 s past their budget. That did not repeat with a payment provider that
refuses: it answers so fast that every look-up has failed before the gate shuts. It repeats with one that hangs. On real processes 624 of 3,000 were then pending 26 s past their budget, and one got stuck each second.

**Cause.** Only a look-up's own failure was reported or spent a budget, and a gate that is shut lets only probes through. A report could also come just before the warehouse's outage clock stopped, which then overwrote its reason.

**Fix.** `OutageElsewhere` times the wait at payment's gate, for the calls that need a look-up. Once the warehouse's clock stands, it goes through their queues and reports each call. It believes only failures since those calls began to wait.

**Not done.** A flag in the outage clock would have saved the writes, but changed a stored format. Moving the calls to a queue of retries would have hidden a later outage of the warehouse from the gate, which counts first attempts.

**Tests.** `RestartInOutageTest.aWholeBacklogAtTheWarehouseBlamesPaymentForItsLookUps`, and `andGetsStuckOnTime`, whose case with a hang failed before. On real processes, in one run, 60 of 60 sampled orders blamed payment at 12 s, and all 3,000 were stuck at 70 s of a 60 s budget.

**Cost.** One write to each waiting order, and again after each change of leader or outage of the warehouse.

## The other way round

**Found by** a model developer, by reading, and reproduced in the simulation. Payment came back while the warehouse was down, and orders got stuck with `payment_unavailable`.

**Cause.** The blame came from one flag for the whole store, which only an answered look-up cleared. New orders need no look-up, and took all of the warehouse's probes.

**Fix.** A call that is given up blames the provider whose failure came after its budget's end. **Test.** `RestartInOutageTest.itBlamesTheWarehouseOnceTheTwoHaveChangedPlaces`.
