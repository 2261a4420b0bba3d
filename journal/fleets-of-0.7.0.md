# Release 0.7.0 on separate machines

## The questions

[The last fleet](fleets-of-0.6.0.md) turned 520,395 orders away while it drained a backlog, and one machine does not repeat that even with most of its cores taken. So these are left for separate machines:

1. Why does a fleet of twelve one-core nodes refuse orders in a drain? Which nodes do, and where does their time go?
2. After the work on overload, ticks and drains, do twelve such machines place every order of the brief's sale and hold its limits, through a loss of power and through 90 s without payment?
3. If they don't, how many do?

## Before the changes

Commit 5ade5eb0 played 3,000 `flash` orders a second for a minute and then 25,000 for nine, by [the earlier method](where-the-time-goes.md#method), which also says how the limits are counted. Payment was down from the 240th second to the 330th.
It is one run. The load was 5 ms late at its p99, and `verify` passed for all 13,559,683 orders.

**Two of the twelve nodes ran a profiler, which I had taken for cheap.** On these virtual machines it made them the two slowest, and they led a third to a half of their share. So this run shows a fleet with two slow machines, and is no fair control for the later ones.

| | The limit | Healthy | In the outage | In the drain's first 225 s |
|---|---|---|---|---|
| Orders accepted a second | 25,000 | 24,985 | 24,906 | 24,416 |
| The nodes' CPU for an order, µs | 26 | 219 | 219 | 291 |
| Computing: the loop, % of the cores | | 33.4 | 29.7 | 38.5 |
| Computing: the compiler and the collector | | 3.3 | 5.9 | 4.6 |
| Sending: the loop's system calls, the tunnel and the kernel | | 27.6 | 25.4 | 28.0 |
| Disk: the threads that sync, flush and merge, and waiting for it | | 6.4 | 7.4 | 12.1 |
| Waiting for the host | | 4.5 | 6.8 | 8.0 |
| Waiting for requests or the next tick | | 24.7 | 24.8 | 8.8 |
| Accepts over 50 ms, on the best and the worst node, % | 1 | 0.02 and 5.8 | 0.06 and 2.4 | 2.5 and 53 |

Accepts took 35 ms in the median and 6,423 ms at the p99, and reads 35 and 326 ms. 120,317 orders were not placed, and none was left in doubt. Half of the nodes had drained after 235 s, and 90% and all after 315 s, against a limit of 5 s. The sale ended 270 s into the drain.

**The refusals repeated, and all but 160 belonged to the quarter of the customers that one trio serves.** Its nodes' counters show three causes:

1. **A node went on draining while it refused.** For most of a minute its slow node accepted 470 to 940 orders a second of the 2,083 that it was offered, and settled 1,030 to 1,530. The brake on the backlog did not know of the refusals.
2. **A second shard was moved to that slow node just as the drain began, and stayed for two minutes.** A peer had room meanwhile, and drained 2,000 a second beyond its sale. When the shard at last moved, it went to the other peer, which then refused orders for 40 s.
3. **Followers pay for a drain, and nothing brakes it for them.** Checkpoints, merges and seals doubled on every core.

One machine had not shown this since its nodes are alike. The trio with the fastest machines had a tenth or more of its cores idle for most of the drain, and refused nothing.

A node that led nothing was still 50% to 60% busy. About 23 points of each core go to the machine's tunnel, for 1,800 packets and 14 MB a second.
