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

## Halfway, beside release 0.6.0

Commit 34293cba had the [queue of requests](request-queue.md), the first [rule for ticks](choosing-the-tick.md) and the first [brake on drains](what-a-sale-leaves.md). It played the same ten minutes on a new fleet of twelve, and release 0.6.0 then played them on the same machines. A fleet of 18 played beside the first. Each column is one run, with no profiler.

| | Release 0.6.0, 12 nodes | 34293cba, the same 12 | 34293cba, 18 others |
|---|---|---|---|
| Not placed, of 13,500,000 | 88,057 | 0 | 0 |
| Accept: the median and the p99, ms | 33 and 4,883 | 33 and 173 | 28 and 332 |
| Read: the same | 33 and 260 | 34 and 211 | 28 and 332 |
| The nodes' CPU for an order while healthy, µs | 199 | 198 | 230 |
| Withheld by the hosts, while healthy and in the drain, % | 7.1 and 10.1 | 4.0 and 6.1 | 5.2 and 7.5 |
| Idle in the drain, % | 6.6 | 12.6 | 21.6 |
| The drain: half, 90% and all of the machines, s | 195, 260, 350 | 200, 240, 285 | 165, 610, 775 |
| Terms that shards began, with those of the start | 117 | 118 | 237 |
| `verify` | Passed | Passed | Failed, and passed later |

The hosts withheld more from release 0.6.0, so a part of the difference is theirs. **An order costs a fleet as much as before.** The 18 nodes showed three faults that no single machine had:

- **A drain filled any core to 80% or more,** so 10% to 28% of most nodes' accepts took over 50 ms, whatever the fleet's size. That led to the brake on slow accepts.
- **[Guests](../experiments/guests) moved replicas all over the fleet,** with 248 changes of members, though no order was refused. They were taken out again.
- **One node drained its last 41,000 orders at 30 a second,** beside an idle warehouse. That warehouse's host had withheld up to three fifths of its cores, so calls had timed out, and their retries earned no share.

`verify` first failed for that quarter of the customers, since 29,814 orders were still pending when its wait ran out. It also named finished orders whose calls its ledgers lacked, one of them as falsely sold out. It passed on the same history once the backlog had drained, so I take those for orders that moved while it took the ledgers. I did not trace that.

## After the changes

Commit c251fe7e played the whole sale. [The manual](../docs/performance.md#the-sale) has the latencies. The outage ran on the twelve machines of the last section, and the loss of power on twelve new ones.

| | The limit | Before the outage | In its drain | The whole sale with a loss of power |
|---|---|---|---|---|
| Orders accepted a second | 25,000 | 25,001 | 24,988 | 24,965 |
| The nodes' CPU for an order, µs | 26 | 208 | 246 | 200 |
| Computing: the loop, % of the cores | | 31.8 | 36.6 | 30.0 |
| Computing: the compiler and the collector | | 2.5 | 1.8 | 2.1 |
| Sending: the loop's system calls, the tunnel and the kernel | | 27.7 | 29.8 | 28.2 |
| Disk: the threads that sync, flush and merge, and waiting for it | | 6.2 | 9.2 | 6.9 |
| Waiting for the host | | 4.4 | 4.2 | 6.4 |
| Waiting for requests or the next tick | | 27.4 | 18.3 | 26.6 |
| Accepts over 50 ms, on the best and the worst node, % | 1 | 0.3 and 11 | 2.9 and 14 | 0.5 and 73 |
| The drain: half, 90% and all of the machines, s | 5 | | 420, 565, 585 | |

**No order was refused in the outage or its drain.** The brake on slow accepts about halved their share in the drain, and about doubled its length. The sale went on through all of this drain, and had ended 270 s into the shorter run's.

**Why the last ones were last.** Before the outage, 44% of the slow accepts were on a node with a third more orders than its share, 12% on one whose compiler took a tenth of its core, and 4% on one whose host withheld a fifth. The other 41% had none of those.

**The loss of power went worse than release 0.6.0's,** with an accept p99 of 1,065 ms against 200, on other machines. The lost node had led three shards. Its slower peer then led three at 100%, and turned orders away from the 640th second until the first was back.
Another trio had a machine that led nothing, and slow accepts throughout. That run also failed 24 reads. I can't say how much of the difference is the machines', since no control ran on them. This build also had [a fault by which an overload of orders delays reads](request-queue.md).

**A fleet of 24, with both faults, does not count.** One region of the simulated warehouse fell behind in its first minutes, while its host withheld a third of its cores, and settled a twelfth of its orders from then on. I gave the machines back with two of `verify`'s four parts passed and two unfinished.
It placed all 30,000,000 orders, with an accept median of 24 ms, and a p99 of 63 to 109 ms in the three other quarters. The nodes kept that simulator at three busy cores for 20 minutes, so **they don't back off far enough from a provider that is slow and sends no 429.** That is not traced.

## What stands in the way

1. **An order still costs eight times its roofline,** and a further 110 µs in these machines' tunnels and kernels.
2. **Load can't leave a trio.** A slow or lost machine leaves its two peers half as much again, and the one attempt to mend that did harm.
3. **A machine that leads nothing still delays what it forwards.** The load sends a twentieth of its accepts and a tenth of its reads to any node, so one starved machine in 24 spends a fifth to two fifths of the 1% that may be slow.
4. **A drain can be quick or leave the sale its limits, but not both,** on cores that the sale fills to three quarters.

The smallest fleet that holds the limits was not found. The runs of this entry took about 155 core-hours.
