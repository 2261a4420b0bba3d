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
