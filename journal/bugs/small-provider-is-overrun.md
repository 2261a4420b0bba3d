# A small provider was overrun as it returned, and again after each collapse

**Found by** the gate's model, and by a model tester who once saw a warehouse of 30 calls a second collapse four times in 50 s. It is B83, and is fixed in part.

## After a collapse

**Cause.** A provider that is down sends no 429, so the gate's rate climbed to no limit at all. A silence of under ten seconds did not restart it. The tester's warehouse stayed down for 10 s, of which the gates took some to notice.
In the model, three nodes offered such a provider 2,242 and 997 calls in its first two seconds back.

**Fix.** A provider that met its limit in the ten seconds before it fell silent gets a slow start after any silence of 1.5 s. It is now offered 63 and 41.

**Test.** `CapacityTest.isApproachedSlowlyAfterAShortCollapse`.

## The first rate

**Causes.** Each of up to twelve nodes began at 25 calls a second for each operation, and kept to that while a 429 might be an order's own. Each also added 0.6 calls a second to its share for good.

**Fix.** Up to 50 nodes begin at 16 calls a second between them, and at one each at least. Each request raises a node's rate by a quarter until it reaches the old first rate, and a 429 on the way halves it. Up to twelve nodes add at most 2.4 calls a second between them.
A larger fleet counts an outage from the last answer, since a node with one call a second notices it late.

**Test.** `CapacityTest.isNotOverrunThoughItIsTiny` was an expected failure, and has two more cases.

**Cost.** By arithmetic, a drain begins about a second later on three nodes, and three seconds later on twelve.

`experiments/returning-providers/Sweep.java` returns a provider to a fleet six times, with each kind of limiter and both providers' calls. The cells count the runs with a collapse, before and after.

| Nodes | A capacity of 10 | 20 | 50 | 100 | 300 |
|---|---|---|---|---|---|
| 3 | 4, 3 | 0, 1 | 0, 0 | | |
| 6 | 6, 6 | 5, 0 | 1, 0 | 0, 0 | |
| 12 | 6, 6 | 6, 5 | 5, 0 | 0, 0 | |
| 48 | | 6, 6 | 6, 5 | 6, 3 | 0, 0 |

**The test passed by its seed.** Over 100 seeds, six nodes collapsed a provider of 20 calls a second in 37. A 429 that might be an order's own *raised* a tiny rate to 25 a second, and just after a return it kept the first rate up. Such a 429 now raises no rate, and keeps only a third of the first. That leaves 10 seeds, all in the first seconds.

Lowering the fleet's addition from 2.4 calls a second to 0.9 helped too, and was taken back. `OutagesTest.aFragileProviderIsKeptFullAndStanding` then used 90% to 99% of the spare capacity, against 96% to 99%, and failed.
It had also moved a sound order of `FullDiskTest.oneBadOrderThatGoesAheadHoldsUpNoOtherWithoutAHealthCheck` into its own back-off as the warehouse returned. The test had counted that as a hold-up by bad orders, and now leaves out just such orders.
A lower first rate, a gentler rise, a deeper cut and a smaller step for sparse rates each left twelve nodes collapsing a provider of 20 in half of the seeds or more.

## What failed

**A rate that follows each call, for all fleets** (`a-rate-by-each-call.patch`). Under six calls a second it rose by a twentieth with each call, and fell by a quarter with each 429. Of the 96 runs of the sweep, 21 collapsed, against 51 before.
But it loses under a quarter of its calls, which is how [a limit on one operation](../whose-limit.md#strays) is told. A stray 429 then held authorizations up for 3 to 8 s. It also overran a provider of 500 nodes at its return.

## Still open

A provider that takes under about three calls a second for each node can still be overrun. A thousand nodes' probes alone are 700 calls a second, and `CapacityTest.isNotOverrunAsItReturnsToAThousandNodes` is still expected to fail.
Nodes that decide alone can't learn a rate from fewer calls, so they would have to share what they learn. Over 50 nodes still don't tell a stray 429 from a limit.
