# Bug 46: at the peak the limits on time are missed

**Found by** the project's own runs on fleets of one-core nodes. It is open, and no fix was tried: this round did no work on speed.

**How it shows.** At 25,000 orders a second on full nodes, accepts miss their 50 ms, and a fault, a drain or a bulk replay leaves some orders with no decision.
[Performance](../earlier-figures.md#promises-about-time) has the figures, and sale-on-slots.md, sale-runs.md and overload.md the runs. No order is lost by it.

**Cause.** The nodes have no CPU to spare. One part had [another cause](bug-borrowed-allowance-stays.md).

**Test.** `bench/sale` shows the times, which no test may judge.
