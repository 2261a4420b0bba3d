# Figures of earlier releases

The manual gives only figures of the current release. These were in it until 0.4.0. They describe older code, and most have not been taken again.
Each is from one run on an AMD EPYC virtual machine, after which `verify` passed, unless the text says otherwise.
[The fleets of release 0.1.0](sale-runs.md), [the cost of release 0.2.0](runs-on-slots.md) and [Restate and DBOS](comparison.md#the-run-on-a-quiet-machine) have entries of their own.

## CPU

Release 0.3.0 took about 15% more CPU than 0.2.0, by the medians: 793 to 988 µs an order against 777 to 827, with an accept p99 of 34 to 35 ms in both. That is three nodes of `up` on a quiet machine
with 32 cores, in the second 20 s of `flash` at 1,500 orders a second, three runs of each in turn and without `verify`.

Two figures were measured only on release 0.1.0. An idle node used 2.3% to 2.6% of a core, against a goal of 2% (`IDLE_S=30 WARM_S=40 bench/sale flash 3000 60`).
Offered twice the 10,500 to 11,300 orders a second that they could settle, three one-core nodes settled 93% to 105% of that rate in three runs, and held no
election (`NODE_CORES="2 3 4" taskset -c 5-11 bench/overload/run 60`).

## Failing nodes

These faults hit 12 slow nodes of release 0.1.0 at 5,000 orders a second. No request needed more than one retry.

| Fault | Slowest accept |
|---|---|
| A node is killed | 0.5 s |
| A node is frozen, is cut off, loses power or is destroyed | 1.2 to 1.4 s |
| Nodes return, or restart in turn | 0.6 s |
| A lost node's 1.5 GiB of rows are rebuilt, within 40 s after `--repair-after` | 0.4 s |

When all 12 nodes of another run lost power, no order was accepted for 25 s, and service was normal after 40 s.

## Outages and replays

These figures are from release 0.1.0. In the first two rows, `bench/outages/run.py` ran nine nodes on 18 cores at 8,000 orders a second, once with payment refusing and once with it
hanging ([journal](outage-runs.md#the-runs-of-release-010)). Replays are from `bench/dead-letters/run replay`, with three nodes on six
cores ([journal](replay-runs.md#the-runs-of-release-010)).

| Case | Result |
|---|---|
| Payment is down until 2.25 million orders wait | None was refused or stuck. Payment got under 0.3 calls for each 100 orders, and the median second's accept p99 was 20 ms |
| It returns with a capacity that the nodes are not told | It did not collapse. The drain used 92% and 95% of its spare capacity |
| Payment is down for 90 s, on 24 slow separate machines at 25,000 a second | Every order was accepted during the outage. While the backlog drained, 41,172 got no decision |
| 1.07 million stuck orders are replayed on a busy machine, and a node is killed halfway | All were replayed in 479 s. Of the sale beside it, 837 orders got no decision |
| A replay at 3,400 orders a second runs beside a sale of 1,000 | The accept p99 rose from 39 to 68 ms, which misses the limit |

At b29a8fe, `bench/outages/restart` killed three nodes on eight cores while 5 million orders waited. All had settled 673 s later, and no node took more than 1.1 GiB
([journal](reconciling.md#a-restart-with-millions-waiting)).

## Promises about time

On release 0.3.0 the independent checker, `tests/outside/run`, played its 16 scenarios once on 32 cores, several at a time and each at 300 orders a second, with a little other work beside it.
All 16 passed, and among 516,845 orders it found none lost, charged twice or shown wrongly ([journal](outside-check.md#the-runs-of-release-030)).

| [Promise about time](../docs/guarantees.md#outages-and-failures) | Result |
|---|---|
| A failed node's customers wait for under 2 s | Held. The longest wait was 1.41 s |
| Other customers notice nothing | Held, for 111,613 requests |
| A waiting read ends when its order changes | Held |
| No order fails twice in a planned move or a rolling restart | Held |
| The accept p99 stays under 250 ms in a move | Held, at 30 to 80 ms |
| The accept p99 stays under 250 ms in a rolling restart | Held, in the one restart |

That run was made before a commit had its third sync and a cold start its wait. With those, a run beside the test suite passed 13 of 16. One failure was the checker's own. The others were
a stall of 1.2 s, an accept p99 over the limit, and an unexpected answer that was never traced ([journal](outside-check.md#a-run-beside-ci)). The three scenarios passed when played again.

These promises need spare CPU. With two or three times as much work as cores, four scenarios missed a limit.
Separate machines were checked only with release 0.1.0. There, 24 overloaded nodes at 25,000 orders a second missed the first five promises in the table, and twelve
took 11 s to replace a leader ([journal](outside-check.md#the-runs-of-release-010)).

## Disk and memory

| What | Size | Measured in |
|---|---|---|
| A finished order and its key, on each replica | 190 bytes | [A benchmark of one store](finished-orders.md), with made-up rows and no `verify` |
| A stuck order, on each replica | About 410 bytes | The replay above, on release 0.1.0 |
| An order in the archive, with its indexes | 198 bytes | The archive's run below, on release 0.1.0 |
| A node's resident memory | 1.44 GiB | [One node](stalls-on-the-loop.md) with a backlog of 5 million |

## What features cost

These are pairs of `bench/sale flash` runs of release 0.1.0, with and without the feature, at 1,500 to 3,000 orders a second on a busy machine. A node at its limit may pay more.

| Feature | Turned on by | More CPU on the nodes |
|---|---|---|
| [TLS](tls.md) | `TLS=1` | Up to 8% |
| [An archive in a folder](archive.md) | `LARKSPUR_ARCHIVE=DIR LARKSPUR_ARCHIVE_AFTER=15s` | 5% to 6%, or up to 19% after a shorter warm-up |
| [The feed](feed.md) | `LARKSPUR_FEED=HOST:PORT` | 4% to 9%, or up to 14% in earlier runs |

## Large requests

`bench/sizes all` ran three nodes of release 0.1.0 on five cores of a busy machine ([journal](sizes.md#the-runs-of-release-010)). Only the first two rows were verified.

| Case | Result |
|---|---|
| Baskets of 100 lines, at 2,000 a second | The accept p99 was 96 ms, which misses the limit |
| One customer with 100,000 orders | Paging through them took 4 s |
| 3,000 HTTP/1.1 clients | They cost a fifth more CPU than on HTTP/2 |
| 50,000 waiting reads | Each took 3.2 KB of heap |
| A million dead letters | Counting by cause took 21 ms, and listing them 84 s |

No flood of `bench/stress` brings a node down. But when all of them come at once, with eleven times the usual orders, other customers wait up to 9 s and a few get no decision
([journal](memory-budget.md#the-stress)). On 8 cores of a crowded machine they waited up to 12 s, and [up to 3% got none](bugs/bug-42-client-halt-and-budget.md).

## Sizing the test tools

These figures are from release 0.1.0. To judge a 50 ms limit, give `load` a core for every 4,000 `flash` orders a second, and start with a minute at a lower rate. Its history takes about
290 bytes an order. Give the simulator of release 0.3.0 three cores for every 50,000 calls a second, and 300 bytes of disk a call. A `flash` order makes about two calls to each
provider. `verify` checked 7.5 million orders against a stand-in cluster in 157 s, with 1 GiB of heap and 3.1 GB of scratch files. The journal has the runs of
[the load](load-measures-itself.md), [the simulators](simulator-regions.md) and [`verify`](verifying-in-parts.md).

## From the manual of release 0.6.0

[The runs of release 0.7.0](speed-of-0.7.0.md) replaced these. "Larkspur" and "this release" mean 0.6.0.

### CPU and the highest rate

Three clusters ran `bench/cost --warm 76 --window 60 --step 62 --verify` side by side on one disk, so each rate was judged over a minute. Two were of commit 8b14e297, and the control was release 0.5.0, which makes one call fewer for each order.
Each cell has the three runs in turn, and `verify` passed after all of them. The host withheld 6% of the nodes' cores at 6,250 a second in the first run, and 8% to 11% from 12,500 on in the third. [The journal](speed-of-0.6.0.md#against-release-050) has every figure and the full commands.

| | Larkspur | The control | Goal |
|---|---|---|---|
| CPU an order at 6,250 a second, in µs | 229, 186, 174 | 213, 175, 167 | 0.75 of the control's, **missed** at 1.04 to 1.08. The roofline is 26 |
| Accept p99 at that rate, in ms | 156, 21, 20 | 138, 21, 20 | No higher than the control's, met in two runs |
| Highest step that held the limits | None, 10,000, 10,000 | None, 15,000 but not 12,500, and 10,000 | 20,000, and 1.5 times the control's, **missed** |
| Accept p99 at 12,500, in ms | 58, 114, 212 | 49, 51, 136 | 50, **missed** |
| Accept p99 at 15,000, in ms | 89, 120, overloaded | 49, 44, overloaded | 50, **missed** |
| With TLS, a backup and an archive: the highest step that held | None, 6,250, 6,250. The next was 8,500 | | Within 15% of the rate without them, **missed** |
| With those: CPU an order at 6,250, in µs | 339, 280, 263 | | |

So **this release costs a little more than 0.5.0, and is slower from 12,500 orders a second on.** The *roofline* is the least CPU that an order could cost, and an order takes about seven times that. These are the second run's µs an order, which explain the misses:

| | The loops | Compilers | Checkpoints, merges and log files | Syncs | Other threads | Median pause | Idle |
|---|---|---|---|---|---|---|---|
| At 6,250 | 157 | 13 | 6 | 9 | 1 | 10 ms | 57% |
| At 15,000 | 126 | 10 | 26 | 4 | 2 | 18 ms | 15% |
| The control at 15,000 | 124 | 2 | 8 | 4 | 1 | 18 ms | 28% |
| At 6,250, with TLS, a backup and an archive | 205 | 21 | 22 | 10 | 22 | 19 ms | 38% |

The loops' work is spread thin, and much of it waits for memory. As a core fills, ticks and pauses grow, and the limits give out before the cores do. At 15,000 this release also spends far more on its files, probably because calls begin to queue on disk.
The last row archived orders after 30 s, so at the sale's own rate. In a profile the archive was about half of that row's extra cost.

`bench/sale flash 3000 60` ran the same commit beside the first working version, 7654510, with 24 shards and 45 s of warming up:

| | Larkspur | The first version |
|---|---|---|
| CPU an order, in µs | 420, 310, 406 | 679, 643, 708 |
| Accept p99, in ms | 34, 21, 26 | 142, 149, 137 |

### Overload and an outage

These are commit caba8b5b and release 0.5.0, [in turn](spikes-measured.md).

| Case | Goal | Larkspur | Release 0.5.0 | Result |
|---|---|---|---|---|
| **Overload, on half cores** | | | | |
| Orders accepted a second, of 14,000 | As many as 0.5.0 | 12,381; 12,527; 9,908 | 11,569; 13,694; 13,077 | **Missed**. An order costs more, since it makes a fifth call |
| Orders left in doubt, at 32,000 | Under 0.1% | 0; 1.3%; 0 | 52%; 45%; 46% | **Missed** in one run, whose queue grew to seconds. Larkspur told 41% to 62% that their order was not placed |
| Orders settled a second in the worst 2 s, at 32,000 | 80% of the first row | 8,728; 9,029; 6,400 | 9,698; 10,234; 8,798 | **Missed**, at 65% to 72%. Turning orders away takes CPU too |
| The worst second's read p99, at 32,000 | 250 ms | 1.4; 4.6; 0.5 s | 1.7; 1.6; 3.0 s | **Missed**. Reads wait in the same queue as orders |
| Until every order is accepted again, at 4,000 | 3 s | 7; 7; 4 s | 6; 6; 2 s | **Missed**. Those who were turned away come back |
| **Faults** | | | | |
| Payment is down for 90 s: the drain | 90 s | 82; 78; 88 s | 70; 75; 70 s | Met |
| That sale's worst minute's accept p99 | 50 ms | 220; 185; 233 ms | 490; 105; 45 ms | **Missed**. The drain competes with the sale for CPU |

### The sale on a week's orders

The week's store and the young store took turns, at commit e8c30e99. Release 0.5.0 ran half an hour later, since the disk held only one full shard. The higher rate is a twelfth of the sale's peak, and ran for 20 s. Every order was accepted, and `check` passed on all three stores.

| Store | Orders a second | CPU an order, µs | The loop's part, µs | Accept p99, ms | Read p99, ms | List p99, ms |
|---|---|---|---|---|---|---|
| Young | 1,000 | 230 to 240 | 186 to 201 | 24 to 34 | 24 to 42 | 25 to 46 |
| A week | 1,000 | 290 to 331 | 179 to 190 | 29 to 46 | 31 to 49 | 39 to 72 |
| A week, on 0.5.0 | 1,000 | 370 to 468 | 247 to 311 | 23 to 28 | 22 to 28 | 34 to 50 |
| Young | 2,083 | 150 to 161 | 134 to 140 | 27 to 32 | 29 to **99** | 30 to **112** |
| A week | 2,083 | 246 to 273 | 150 to 168 | 29 to 43 | 33 to **154** | 41 to **167** |
| A week, on 0.5.0 | 2,083 | 275 to 368 | 186 to 245 | 37 to **53** | 43 to **162** | 74 to **187** |

At the higher rate, the week's store missed a limit in two runs of three, as did release 0.5.0. The young store missed in one, so the busy machine is a part of the cause.
Most of the added CPU is outside the loop, where each list reads about seven blocks from the disk. A node that also follows four shards would have less to spare, and no cluster of such nodes has carried the sale on a week's orders.
