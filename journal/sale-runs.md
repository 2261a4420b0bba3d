# The sale on one-core machines, and what broke at each size

[docs/performance.md](../docs/performance.md) has the figures that stand. This is how they came about.

## The machines changed

The runs up to 5 January 2027 had slow guests. Those from 6 January had guests of the same name and size that were about three times as
fast. At 520 orders/s a node, on the same commit but for six small fixes, the loop took 31% to 43% of a slow guest and the machine was 70% to 90% busy, with up
to 11% stolen. On a fast one the loop took 11% to 18%, the machine was 23% to 34% busy, and nothing was stolen. The ticks were fixed at 16 ms
in that run, which on slow guests had left the machine about 62% busy. Why they differ is not known; busier hosts are the likely cause.
**So most of the way from "48 nodes miss the limits" to "12 hold them" is the machines' doing and not ours.** Before any tuning, twelve fast
guests settled 25,000 a second with an accept p99 of 73 ms, and 113 in the worst minute.

What was left there was spikes. Each loop logged any tick that came over 34 ms after the last, with its CPU, its wait for the core, the
collector's time and the syncs' in between.

| Cause | Seen as | Since |
|---|---|---|
| Zeroing a new log segment, in a node's first gigabyte | Ticks of 40 to 100 ms, two thirds of them spent waiting for the core, during each 250 ms allocation | Pieces of 256 KiB with rests. It costs about 7% of the core while it lasts, for the extra syncs |
| Touching a heap as it grew, with a flag under trial | Pauses of 186 to 313 ms | [Not used](jvm-on-one-core.md#the-collector) |
| The compiler, after a path's first use | Half of the core for a second | Left |
| The network | Stalls of 0.4 to 1.2 s with no gap in any loop. `ss` showed timeouts backing off on one guest's connections, and most resent packets had arrived after all. Once it cost an election | Left |

One stall of a second on one node is about 0.15% of a minute's requests, so the limit has room for five or so.

Fewer bytes might have helped the network, as a node sends each follower 2.4 KB for an order. But zlib shrank entries only by half, so LZ4
would have gained about a third, and it was not built. Writing the log with `O_DIRECT` saved 25% to 35% of a sync's CPU, and was not built either.

## They changed again within the hour

Every run of 6 January, in order, each on newly started guests unless it says "the same". Only those marked were verified.

| Nodes, commit | Offered a second | A loop's share | Accept p99 in the worst minute | No decision | Notes |
|---|---|---|---|---|---|
| 12, f8e6bba | 25,000 for 2 minutes | 30% to 45% | 113 ms | 0 | Traced, with the heap touched first |
| The same, again | 25,000 for 2 minutes | 26% to 47% | 285 ms | 0 | Four tick periods in turn; one election |
| The same, again | 25,000 for a minute | | 40 ms | 0 | Ticks of 12 ms |
| The same, 883fabd | 25,000 for 2 minutes | 28% to 37% | 38 ms | 0 | From empty disks, traced |
| 48, e796fbd, verified | 100,000 for 3 minutes | 27% to 47% | 44 ms | 13 | |
| 192, 7ff655f | 400,000 | Up to 50% | Up to 51 s | Millions | Abandoned. [The load's collector](load-measures-itself.md) thrashed, and a sixth of the sampled nodes were full |
| The same | 324,000 | Up to 52% | Seconds | 100,000 | Abandoned. One part of the load started late |
| The same | 324,000 for 3 minutes | | 3.3 s | 44,511 | [Four tick rules](ticks.md) in turn |
| The same, b424a4c, verified | 160,000, then 324,000 | 29% to 40% | 6.2 s | 195,298, all at the higher rate | Four nodes killed |
| 12, 6b517aa | 25,000 | 37% to 52% | Over 1 s | 34,000 | Abandoned. One part started late |
| The same, half on e796fbd | 20,000 for 85 s | 29% to 48% | 20 to 110 ms in the last 10 s, by trio | 19 | To look for a regression |
| 12, 6bd5e6c | 25,000 for 7 minutes | 37% to 53% | 7.2 s | 26,870 | The earlier sale. After three minutes, a typical p99 of 90 to 140 ms |
| The same, 7b3086d, [verified](#a-verdict-that-the-clocks-broke) with the earlier sale | 25,000 for 20 minutes | 44% to 54% | 9.3 s | 706,040 | Restarted, so cold. Worse from the fifth minute, when the outside check began to load a second fleet |
| 24, 7b3086d | 25,000 for 15 minutes | | 7.7 s | 43,743 | A node destroyed, and an outage. The slowest guests of the day: a Python loop of 0.33 s in the median, against 0.19 |

The same Python loop took from 0.14 to 0.55 s on different guests, and the tunnel's cost for a packet rose and fell with our own. Nodes of the older
commit had loops of 38% on average and those of the newer 41%, on guests whose Python loop was a ninth slower, so the code had not become dearer. A second cluster of 12, which ran beside the 192 under
the outside check, was overloaded at 20,000 a second. That is the same 1,670 for each node that the 192 managed, which suggests that their hosts set the limit, and not their number.

A fleet's p99 belongs to its slowest few guests, and nothing moves work off those: placement counts groups and not CPU. With two shards to lead,
the smallest step would be half of a node's work. Weighing placement by spare CPU, with more shards, is the next thing to try.

## A verdict that the clocks broke

`verify` failed P15 on the 20-minute sale: 5,644 reads showed `uncharged` after the provider had received the capture. Every example was from the last eight
minutes of a cluster that had run for 44. Its guests had no time sync, and we had passed `--clock-error 100ms` without measuring. Round trips over UDP, 14 minutes after
the loads had ended, gave:

| Part | Its clock's lead over its provider's | Violations at 100 ms | Judged again |
|---|---|---|---|
| 1 | 132 ms | 8 | Passed at 115 ms |
| 2 | 55 ms | 0 | |
| 3 | 74 ms | 0 | |
| 4 | 189 ms | 5,636 | Passed at 160 ms |

The second judgement was of the same histories. It was first started at 190 ms, and stopped when a second reader pointed out that the leads had been smaller while
the loads ran: about 100 and 143 ms, if they grew evenly from boot. That reader accepted the change as a correction, and noted that it is less strict: it can't tell a
clock's lead from a read that is stale by as much. The examples also showed the wrong time, when the capture executed and not when it was received; that is mended. A load that recorded
its offset from each simulator as it ran needs no such guess, and [loads now do](clocks.md).

## Twelve slow nodes were never close on latency

The design's budget was 440 µs of a whole machine for an order, at 2,083 orders/s a node. After the work on
[rows](rows-in-memory.md), [shared groups](shared-groups.md), [ticks](ticks.md) and [requests](request-cost.md), a node at 1,040 a second
had its process at 42% to 58% of the core and the machine at 61% to 83%. The profile had no entry over 5%. Past about 75% the host took
another 5% to 12% as steal, and on the slower guests a fifth of accepts passed 50 ms.

The first estimate from that was a capacity of 1,000 to 1,300 a second. It was wrong: overloaded, a node settled 1,760, because a fuller
tick is cheaper for each order. Capacity and latency are separate problems here. Even at 125 orders/s a node, the p99 of each 5 s was
32 to 65 ms.

## Would another tick help?

The longest period was switched every 20 s in the same warm JVMs, at 1,040 orders/s a node. At 18 ms, most machines were 5 to 10
points less busy than in the windows on either side, and at 8 ms about as busy as at 12. The share of slow accepts swung more between
windows of one setting (0.4% to 27%) than between settings. The windows had also slipped against the load, so that the first four fell
in its ramp. Nothing was changed.

## By size

| Nodes | What broke | Since |
|---|---|---|
| 3 to 12 and back | Nodes that joined were cold, and old nodes were handed leaders before they had shed any groups: 647 orders got no decision, and the worst minute's p99 was 6.4 s. A drain that ran two copies at a time overloaded the three that stayed | [A warm-up](cold-nodes.md), a floor under shedding, one planned copy at a time, and leaders last. A run between those fixes lost 123, in part to a load that started cold |
| 12 | A node that came back shed its customers for 10 to 25 s | The same |
| 24 | No fault was played, yet in a few spells a trio shed its customers for seconds: 4,146 of 12.5 million got no decision, and the worst minute's accept p99 was 914 ms. The cause was not traced | Left |
| 36, 48 | Nothing but latency. At the step from 3,000 to 25,000 the load itself ran 0.3 to 1 s late | Left |
| 48, with a node destroyed and then a 90 s outage | **`verify` failed P1 and P14**, as below | A least pace for a backlog |
| 192 | Start-up, placement and the directory gave no trouble. While four lost nodes were rebuilt, 5,400 orders got no decision; their trios' survivors led three shards each and had new peers | That run was before the floor under shedding, and was not repeated |

The longest runs on the earlier guests, all verified:

| Nodes | Commit | At 25,000 a second | Typical accept p99 | No decision |
|---|---|---|---|---|
| 48 | 84be116 | 20 minutes; a p99 of 93 ms, and 500 in the worst minute | | 40 of 30 million |
| 36 | 84be116 | 19 minutes | 84 ms | 1,520 of 28.5 million |
| 24 | e790b60 | 8 minutes | 189 ms | 2,532 of 12 million |

Twelve of them settled 21,200 a second at most. One of the 48 spent 750 µs of its process on an order: the saga and rules 154, rows 134, HTTP/2 105,
sockets 93, JSON and the API 81, the log 80, Raft 67 and the rest 36. The tunnel and the kernel took 590 more. A killed node then cost up to 2.4 s, and a
rolling restart 3.2 s.

## The run that failed

Payment was down for 90 s with 2.25 million orders waiting. Two minutes after it returned, 360,000 were left. The last 40,000, all of
one part of the load, went at about 250 a second, even after the sale had ended. `verify` gave up waiting with 21 orders still
pending, and reported them as lost events. A few minutes later the cluster counted every order as settled.

250 a second is the least that a node spends on its backlog when its loop is late. The likely cause is that the load and `verify` were
polling those very orders, which kept the loop late. That is inferred from the rate, and was not traced. Real shoppers would poll too. A
node now makes 1,000 calls a second in all, however late it runs, before its backlog gives way.

The same workload and faults were then played once on the mended code, and `verify` passed.

| Orders beyond the usual 18,000 in flight, after payment returned | 1 minute | 2 minutes | 4 minutes | The sale has ended |
|---|---|---|---|---|
| Before (594d3a1) | 1,048,000 | 339,000 | 113,000 | 43,000 left two minutes on |
| After (e69774f) | 874,000 | 126,000 | 28,000 | None after 24 s |

The tail is shorter and still there. A node that already makes 1,000 calls a second for new orders has only the least pace left for its
backlog. It may have had a price too: in the drain 134 orders failed twice, against 11, and the slowest accept took 8.5 s, against 4.4.

## The runs of release 0.1.0

The goal is 25,000 `flash` orders a second on 12 one-core nodes, with 99% of accepts and reads within 50 ms in the worst minute.
**It is not met.** On fast guests, 12 nodes held those limits for two minutes, and 48 held them at 100,000 a second for three. The one
run of the whole 20 minutes had slow guests, where 12 nodes were overloaded and 24 missed the limits. The CPU goal is missed too: see the
[comparison](comparison.md#the-run-on-a-quiet-machine).

### Method

Each node is a separate AMD EPYC guest with one core, 4 GiB and an 8 GiB disk, and two shards to lead. Their traffic goes through
tunnels that take a fifth to a third of that core. **Guests differ up to threefold in speed**, within a fleet and from hour to hour, and that
outweighs the differences between the commits named here. On *fast* ones a node's loop took 27% to 47% of the core at 2,083 orders/s, and next to no
time was stolen. On *slow* ones it took 44% to 54%, and up to 16% was stolen. The slow runs on 12 and 24 nodes overlapped other fleets of ours, which may have shared their hosts.

[Load](../docs/testing.md#load) and the simulators ran in parts on other machines, without TLS or an archive. Latency counts from when a request was due,
and includes resends and the load's own hold of up to 5 ms. Each figure is one run, and [`verify`](../docs/testing.md#verify) passed unless the text says
otherwise. A *typical* p99 is the median of each second's p99.

```sh
./larkspur load … --rate 3k --step 1m=25k --duration 21m --part K/4 --start-at TIME
```

### The sale

12 slow nodes at commit 7b3086d, restarted on disks that held an earlier sale of 11 million orders.

![About 24,400 of the 25,000 orders offered a second are settled for 20 minutes. The p99 of accepts is several seconds for most of that time](sale-0.1.0.svg)

| | Median | p99 | Worst minute's p99 | Limit | On 12 fast nodes, worst minute |
|---|---|---|---|---|---|
| Accept | 54 ms | 8.3 s | 9.3 s | 50 ms | 38 ms |
| Read | 55 ms | 688 ms | 1.3 s | 50 ms | 37 ms |
| List | 55 ms | 692 ms | 1.3 s | 100 ms | 38 ms |
| Settling, less the providers' time | 146 ms | 10 s | 29 s | 250 ms | 190 ms |

Of 30,180,000 orders, 706,040 were turned away as `overloaded` at every try, and the rest settled. The slow accepts are those that were sent
again. A node took at most 1.6 GiB of memory, and 163 bytes of disk for each order that it held, besides 1 GiB of log.

`verify` judged this sale, the earlier one and [the faults below](#failing-nodes) together, 43 million orders in four parts. **At a `--clock-error` of 100 ms it
reported P15 broken 5,644 times**, in the two parts whose machines' clocks were then found to be 132 and 189 ms ahead of the provider's. Those two passed at 115 and 160 ms,
which allows for the drift until the loads ended. All else held at 100 ms. A read that was stale by less than the allowance would escape.

The last column is a sale of 130 s on empty disks, at commit 883fabd with tracing added, and was not verified. It decided every order.

To size a fleet, allow 2,000 orders a second for each fast node and half of that to have room for a lost one. No fleet of slow guests that was tried held
the latency limits; they keep up at 1,000 a second each.

### Where an order's microseconds go

The mean of the 12 slow nodes over 30 s of that sale, each at about 2,030 orders a second. A node leads two shards and follows four, so this is the
cost of an order on all three replicas. The goal allows 480 µs, of which a node must leave a quarter or so idle to hold the limits.

| Part | µs |
|---|---|
| The loop: HTTP, the API, the saga, rows, Raft and their system calls | 244 |
| Merges, checkpoints, the collector and the compiler | about 45 |
| The tunnel | 88 |
| The kernel's threads, for the disk and the network | about 30 |
| Stolen by the host | 48 |
| Idle | 30 |

Within the loop the profile is flat. The journal breaks down [the saga and the rows](cost-of-an-order.md), about two fifths of it, and
[HTTP and JSON](request-cost.md), about a quarter.

### Trouble at the peak

24 slow nodes at commit 7b3086d and 25,000 orders a second. One node was destroyed, and two minutes later payment refused every call for
90 s. Of 22,680,000 orders, 43,743 got no decision and the rest settled.

| While | Typical accept p99 | Slowest accept | No decision |
|---|---|---|---|
| Nothing is wrong, for 8 minutes | 158 ms | 10.9 s | 1,042 |
| The node is lost | 143 ms | 11.7 s | 1,529 |
| Its replicas are rebuilt | 99 ms | 3.8 s | 0 |
| Payment is down | 57 ms | 0.4 s | 0 |
| The backlog of 2.3 million drains | 3.4 s | 11.5 s | 41,172 |

With so little CPU to spare, the backlog fell by under 6,000 orders a second while the sale went on, and by about 14,000 after it. Two minutes
after the sale 55,000 were left, and a minute later none.

### Larger fleets

![Orders settled a second rise in line with nodes: 25,000 on 12, 100,000 on 48 and 319,000 on 192. Only the fast fleets held the latency limits](scaling-0.1.0.svg)

| Nodes | Commit | Offered a second | For | Settled a second, each node | Accept p99: typical; worst minute | No decision |
|---|---|---|---|---|---|---|
| 48, fast | e796fbd | 100,000 | 3 minutes | 2,080 | 31 ms; 44 ms | 13 of 19.9 million |
| 192, slow | b424a4c | 160,000 | 220 s | 833 | 112 ms | 0 of 35 million |
| The 188 that were left | | 324,000 | 70 s | 1,695 | 5.8 s; 6.2 s | 0.9% |

The 48 held all four limits. The 192 held none, and at their fullest each node settled 83% of what it did among 12 slow ones. Four of them, of
different trios, were killed at 160,000 a second. The slowest accept then took 1.1 s, and 3.4 s as repairs began; no order
failed twice. Nothing larger has been run, but for [1,000 simulated nodes](../docs/testing.md#in-the-source-tree).

### Failing nodes

The 12 slow nodes after the sale, at 5,000 orders a second. No request failed after one retry. A request that no node has seen goes to the next within the same try.

| Fault | Slowest accept | Requests sent again |
|---|---|---|
| A node is killed | 0.5 s | 65 |
| A node is frozen for 10 s | 1.4 s | 1,293 |
| A node is cut off from its peers for 10 s | 1.4 s | 2,231 |
| A node loses power | 1.2 s | 1,039 |
| The killed node, and that one, return and take their shards back | 0.6 s | 0 |
| Three nodes get SIGTERM and restart, in turn | 0.6 s | 0 |
| A node is destroyed, with 1.5 GiB of rows and 1 GiB of log | 1.3 s | 1,288 |
| Its replicas are rebuilt, within 100 s of the loss, of which 60 are `--repair-after` | 0.4 s. Two seconds had a p99 over 250 ms | 0 |

| On other fleets | Result |
|---|---|
| One of four nodes, holding 2.1 GiB of rows, is destroyed under 1,000 orders/s (fbe91cb) | Three copies again after 143 s, of which 60 are `--repair-after`. During the copying the accept p99 of each 5 s was 190 ms at most |
| 3 nodes grow to 12 and shrink again under 1,500 orders/s (e790b60) | No request was sent twice. The worst minute's accept p99 was 239 ms, and the slowest took 1.3 s. Draining took 35 s |
| Each service has three nodes, and the directory's three are killed for a minute, under 1,000 orders/s (ce59a71) | No request was sent twice, and the slowest accept of that minute took 176 ms |
| The 12 meet an old disk, flipped bits and a nearly full disk (84be116) | With one peer dead and the other behind, the node with the old disk waited and named the dead one. Damaged rows were rebuilt in 25 s. Orders were refused as `storage_full` for as long as the disk was short |
| All 12 lose power under 5,000 orders/s (594d3a1) | No accept for 25 s, most of it the warm-up; normal after 40 s |

### One machine

```sh
IDLE_S=30 WARM_S=40 bench/sale flash 3000 60
```

Three nodes, the load and the simulators on a quiet AMD EPYC guest with 32 cores. The figures are the range of three runs of commit
d986c00, in turn with the [baseline](baseline.md). Each commit ran its own load. The host disturbed the baseline's first run, which gave its highest figures.

| | Now | Baseline | Goal |
|---|---|---|---|
| CPU an order, three nodes together | 491 to 504 µs, or 0.67 of the baseline | 682 to 818 µs | |
| Accept: median; p99 | 11 to 12 ms; 22 to 25 ms | 21 to 29 ms; 45 to 99 ms | A median under 5 ms: missed |
| Settling, less the providers' time: median; p99 | 40 to 43 ms; 61 to 71 ms | 116 to 158 ms; 196 to 418 ms | |
| An idle node's share of a core, 15 to 45 s after the sale | 2.3% to 2.6% | | Under 2%: missed |
| The same, 15 to 45 s after its start | 6.5% to 7.6% | | |

Commit 1f3519a, alone on another such guest, took 453 to 459 µs, with a median accept of 9.3 to 9.9 ms. A node with time to spare spends it on shorter ticks, so CPU
for each order says little at this rate.

### Overload

```sh
NODE_CORES="2 3 4" taskset -c 5-11 bench/overload/run 60
```

Three one-core nodes at commit 1f3519a, on that guest, settled 10,500 to 11,300 `flash` orders a second at best in three runs, which shared a disk. That rate is good to
about a tenth. Offered twice as much for a minute, they settled 105%, 101% and 93% of it, and 82% in the worst 10 s. They held no election. A refusal took
110 ms in the median, and 0.6 s at the 99th percentile.
