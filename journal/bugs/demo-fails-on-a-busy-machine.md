# `demo` and `chaos` reported a broken promise on a busy machine

**Found by** a model that ran `DemoIT` beside four other clusters on five slow cores.

**How it showed.** Both ended with FAILED, since P10 was broken: "nothing that was done to the cluster explains its delay". In the demo that was said of 207 orders, and in `chaos` of one. The demo's outage also began when most of its sale was over.

**The cause.** Both give `verify` a record of their faults, which says that the nodes were well at all other times. The starved nodes took over 10 s for an order, and rightly said `delayed`. Promises about time [assume spare CPU](../../docs/guarantees.md), so the record was wrong and the nodes were not.
The demo began late because it waited for a count of accepted orders, which is `null` while any shard is slow to answer.

**The fix.** The record counts the cold start as a fault. It is left out if the load's own lateness shows that the machine was short of CPU, and the command then says so. The nodes' slowness is no such proof, since a bug could then excuse itself. The sale has begun once any shard has an order.

**It cost** some strictness on a busy machine: `verify` then allows 13 s for a reason, and does not judge `delayed`, as after any `load`. The cold start's entry covers only the few seconds before the first fault, in which no order can be 10 s old on a quiet machine.

**The tests** are in `StagedSaleTest`.
