# Waits ended early, ended late, or slept through their change

**Found by** independent model testers of the clients and of the core, and by reading the manual.

| How it showed | Cause | Fix |
|---|---|---|
| `awaitFinal` returned after 2 s of 15 when its node got SIGTERM | Any answer to the last poll counted as the end of the time | It polls until the time is up |
| It returned after 28 s of 15 when the node was killed | A resend carried the whole `wait` again | Each try is made anew |
| A forwarded wait slept through its change, and ended in a 503 | The reply was lost with a link, and only a new term made the node ask again | `LossCounts`: the probes between two nodes carry counts of questions and responses, and after a loss the waits are sent again |
| SIGTERM dropped a wait whose shard had no leader | Its deadline stayed at the whole wait | Stopping shortens it to 3 s |
| `delayed`, or a hold's expiry, woke no reader | Both are written only when somebody looks | A held reply says when time alone may change it, and is answered anew then |

**Other designs.** Asking again when a link is new would miss a message that a full queue dropped. Asking again every few seconds would turn 100,000 waits into tens of thousands of reads a second.
The leader ignores a copy of a request that is still waiting there, so a resend takes no second place.

**Tests.** `OrderClientTest`, `SagaTest` and the simulation's `WaitingTest`. My first test of the lost reply used a word of the test service that always waits for the next change, and so failed with the fix too.

**Cost.** A node with forwarded waits probes each such shard's replicas twice a second.
