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
