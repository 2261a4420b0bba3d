# The runs of release 0.4.0 on one machine

Each section ran on a new AMD EPYC guest with 32 cores and one disk, which ran nothing else. Its host had other tenants, so each table says how many seconds of CPU the host *withheld* from all the cores during the run.
Every run is listed, and `verify` passed after each run of Larkspur unless the text says otherwise.

## Two changes of method

**A span is judged by its own p99.** `bench/cost` used to hold the p99 of a span's median second to the limits, because percentiles can't be merged. The load keeps each second's histogram, though, and `bench/Spans.java` now adds those up.
The difference is large. One minute below has a median second of 13 ms and a p99 of 211 ms, and the old rule would have passed its accepts. Rates that "held" in earlier entries can't be compared with these.

**Variants run side by side.** The same cluster cost 151 µs an order in one run and 176 µs ten minutes earlier, so a cost of 5% can't be seen by taking turns. Clusters that run at the same time, each on cores of its own, share the host's drift.
They also share the disk and the last cache, so each is dearer than it would be alone.

## Against release 0.3.0

Commit 075be974 alternated with 912a4ac4, each with its own load and simulators. Fixes to recovery, splits, membership and the backlog's loans landed afterwards, and were not timed. No try failed in any run.

```sh
bench/cost --node-cores 2,4,6 --load-cores 8-31 --warm 64 --window 30 --step 62 --climb 12500,15000,20000 --verify -- --warm-up 20s
# For the release, add --larkspur with its launcher, and use --climb 7500,10000,12500
```

| In three rounds, at 6,250/s | Withheld, s | µs an order | The loop | The compiler | Other threads |
|---|---|---|---|---|---|
| 0.3.0 | 1, 1, 14 | 169.9, 182.4, 196.4 | 151, 162, 173 | 10, 11, 14 | 9, 9, 9 |
| New | 1, 270, 12 | 170.2, 176.9, 185.5 | 136, 144, 145 | 14, 12, 17 | 20, 21, 24 |

The rows for 6,250 cover 30 s, and the others a minute. Times are in ms.

| Build | Orders/s | The nodes' cores | Median accept | Accept p99 | Read p99 | Settling p99 | The load's lag, p99 | Held |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 6,250 | 1.06, 1.14, 1.23 | 13, 14, 15 | 38, 38, 42 | 40, 41, 45 | 110, 115, 129 | 5, 5, 6 | All |
| | 7,500 | 1.21, 1.19, 1.33 | 15, 15, 16 | 39, 40, 46 | 41, 42, 48 | 119, 121, 145 | 6, 6, 6 | All |
| | 10,000 | 1.45, 1.40, 1.59 | 16, 16, 19 | 45, 44, 58 | 47, 47, 58 | 133, 129, 157 | 7, 7, 8 | The first two |
| | 12,500 | 1.85, 1.69, 1.93 | 20, 19, 23 | 69, 62, 510 | 72, 64, 393 | 183, 165, 754 | 9, 9, 12 | None |
| New | 6,250 | 1.06, 1.11, 1.16 | 12, 12, 12 | 20, 20, 21 | 20, 20, 21 | 115, 118, 118 | 4, 5, 5 | All |
| | 12,500 | 1.34, 1.24, 1.63 | 14, 13, 16 | 25, 23, 36 | 25, 23, 37 | 136, 129, 174 | 6, 6, 7 | All |
| | 15,000 | 1.57, 1.56, 1.82 | 15, 15, 19 | 29, 30, 44 | 29, 30, 46 | 155, 152, 183 | 7, 7, 8 | All |
| | 20,000 | 2.17, 2.15, 2.33 | 24, 26, 28 | 51, 121, 127 | 53, 121, 131 | 195, 475, 336 | 10, 11, 12 | None |

**Both goals are missed.** At 6,250 a second an order costs 0.97 of what it did, against a goal of 0.5, and the ranges overlap. [An earlier, shorter window](sale-on-twelve-machines.md#beside-it-on-one-machine) gave 0.86, which did not repeat.
The loop saves 18 µs by the medians, and the other threads take 11 more. A gain shows only at higher rates: at 12,500 a second an order costs 107 µs against 148, which is 0.72.
Doubling the rate adds only a fifth to the new build's CPU, so most of its cost at 6,250 does not grow with the orders. Later steps also have warmer code, and we did not separate the two.

The highest rate is 1.5 times the release's, against a goal of twice. No rate between 15,000 and 20,000 was tried, and at 20,000 the load's own lag was at or over the 10 ms that a valid run allows.

## Against the first working version

[The baseline](baseline.md), 7654510, and commit 075be974 ran once, side by side on 16 cores each, and the host withheld 4 s. Both used the baseline's own `bench/sale`, which pins each node only once it is warm.
So each JVM started on 13 cores, and these figures can't be compared with those above.

```sh
NODE_CORES="0 1 2" taskset -c 3-15 bench/sale flash 3000 60
```

| Build | µs an order | Median accept, ms | p99 of accept, read, list, settling | Failed tries | Largest node |
|---|---|---|---|---|---|
| 7654510 | 610 | 22 | 135, 121, 125, 701 | 63 | 974 MiB |
| 075be974 | 296 | 12 | 27, 26, 26, 115 | 0 | 1,144 MiB |

Both settled all 180,000 orders.

## Against PostgreSQL and Kafka

Commit edaf9b77, with [the same method and differences](comparison.md#method) as before. The rows ran in this order.

```sh
bench/compare --systems baseline larkspur --cores 2,4,6 --load-cores 8-31 --window 15   # one system and one round for each call
```

| System | Withheld, s | µs at 6,250/s | Accept median and p99, ms | Highest rate settled | µs there | Cores used | Accept median and p99, ms |
|---|---|---|---|---|---|---|---|
| PostgreSQL and Kafka | 0 | 276 | 29, 140 | 23,913 | 112 | 2.7 | 159, 358 |
| Larkspur | 70 | 172 | 16, 31 | 23,697 | 78 | 1.8 | 19, 101 |
| PostgreSQL and Kafka | 18 | 346 | 30, 62 | 23,095 | 125 | 2.9 | 159, 359 |
| Larkspur | 2 | 154 | 13, 23 | 21,143 | 92 | 1.9 | 22, 59 |
| PostgreSQL and Kafka | 0 | 257 | 26, 50 | 36,436 | 78 | 2.9 | 107, 201 |
| Larkspur | 0 | 119 | 12, 20 | 27,471 | 69 | 1.9 | 22, 77 |

Larkspur's share was 0.62, 0.45 and 0.46 at 6,250 a second, against a goal of 0.3. At the highest rate it was 0.70, 0.74 and 0.88, against 0.5. The last pair had the quietest host.
In the second round, the cold start and the climb past the limit left 8,991 of 690,351 orders undecided. No measured window left any.

Why does the highest rate leave a core unused? We suspected the load or the simulators, and climbed once with `bench/cost --workload plain --warm 48 --window 5 --step 10` at 253418d6, which has six shards and pins each node.
Another cluster ran beside it, and the host withheld 231 s.

| Orders/s | Not accepted | Accept p99, ms | The load's lag | Cores of the nodes, and of their busiest thread | Of the load | Of the simulators |
|---|---|---|---|---|---|---|
| 15,000 | 0 | 23 | 6 | 1.25, 0.33 | 0.42, 0.19 | 1.42, 0.24 |
| 20,000 | 0 | 30 | 7 | 1.49, 0.36 | 0.51, 0.23 | 1.79, 0.30 |
| 25,000 | 23,673 | 10,813 | 117 | 2.33, 0.60 | 0.76, 0.31 | 2.40, 0.34 |
| 30,000 | 27,485 | 9,830 | 289 | 2.93, 0.71 | 2.56, 0.67 | 2.06, 0.28 |

No thread of the tools was full. The nodes went from half idle to answering `overloaded` within one step. The load's lag shows that the host stalled in that step too, so the question stays open.

## What the backup costs

Commit 45cf7696. Three clusters had ten cores each, and changed places in each round. The backup was a folder in memory, so that it did not share the nodes' disk. An S3 store was not timed.

```sh
bench/cost --node-cores 0,1,2 --load-cores 3-9 --warm 80 --window 60 --verify -- --warm-up 20s [--backup /dev/shm/a [--backup-wait]]
```

| Round | Withheld, s | Setting | µs an order | Of which the loop, the compiler | More than none | Median accept, ms | p99 of accept, read, list, settling | Worst second's accept p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | None | 169.5 | 137.8, 11.2 | | 12.6 | 22, 22, 22, 117 | 35 |
| | | Backup | 176.1 | 138.9, 9.6 | 3.9% | 12.7 | 22, 22, 23, 117 | 43 |
| | | Wait | 222.5 | 143.3, 7.9 | 31% | 17.7 | 28, 23, 23, 118 | 108 |
| 2 | 2 | None | 176.2 | 145.2, 12.4 | | 12.9 | 22, 23, 23, 119 | 27 |
| | | Backup | 185.9 | 146.5, 13.5 | 5.5% | 13.0 | 23, 24, 23, 120 | 30 |
| | | Wait | 228.5 | 149.3, 12.7 | 30% | 17.7 | 29, 23, 23, 119 | 42 |
| 3 | 2 | None | 151.0 | 124.7, 9.8 | | 12.0 | 21, 21, 21, 114 | 24 |
| | | Backup | 160.2 | 128.4, 10.5 | 6.1% | 12.1 | 21, 21, 21, 116 | 34 |
| | | Wait | 202.1 | 133.8, 7.7 | 34% | 17.0 | 27, 22, 22, 116 | 33 |

The goal of 5% is missed in two rounds of three. Of the backup's 7 to 10 µs, 5 to 7 are spent on threads other than the loop and the compiler, which fits with the latency hardly moving.

## Restoring ten million orders

`RESTORE_CORES=2-7 bench/restore FOLDER` ran once at 253418d6, and the host withheld 273 s. Nine unpinned nodes with 24 shards took `flash` at 20,000 orders a second for 500 s, and were killed under that load.
They had accepted 9,985,377 orders, which is 0.15% short of the goal's ten million. The backup had 6,322 MiB, and its shards were at most 0.94 s behind the kill.

| Step, onto three nodes | Ended after |
|---|---|
| `restore` | 10 s |
| `up` | 20 s |
| `recover`, which found 27,297 calls and decided 24,716 orders | 32 s |

Of the orders that the backup lacked, 8,081 came back from the providers without their baskets, and recovery cancelled 4,913. After a restart, `verify` found all 9,985,377 and passed.
Each node's folder then had 2,384 MiB, and the largest node had reached 1,225 MiB of resident memory.
The backup was a folder on the same disk, and small enough to stay in the page cache. A store that gives 100 MiB a second would add about a minute for each full reading.

## Real baskets, large baskets, nginx and an export

Commit 45cf7696. Four clusters had eight cores each, and the host withheld 2, 46 and 3 s in the three rounds. Each cell has the rounds in order.

```sh
cost() { bench/cost --node-cores 0,1,2 --load-cores 3-7 --window 60 --step 62 --verify "$@" -- --warm-up 20s; }
cost --workload shop --rate 3000 --warm 100 --climb 6250
jq -n '{version: 1, extends: "flash", line_weights: ([range(999) | 0] + [1])}' >lines.json
cost --workload lines.json --rate 45 --warm 60 --climb 100,200
cost --nginx /usr/sbin/nginx --rate 1000 --warm 68 --climb 2000,3000
cost --warm 196 --export
```

| Case | Orders/s | µs an order | Median accept, ms | Accept p99 | Its median second | Its worst second | Settling p99 | The load's lag, p99 | Held |
|---|---|---|---|---|---|---|---|---|---|
| `shop` | 3,000 | 308, 345, 304 | 12, 13, 12 | 21, 33, 21 | 21, 22, 21 | 32, 80, 30 | 125, 161, 121 | 5, 7, 5 | All |
| | 6,250 | 229, 218, 242 | 17, 16, 17 | 36, 33, 34 | 34, 31, 32 | 71, 80, 75 | 174, 151, 154 | 13, 10, 11 | All |
| 1,000 lines | 45 | 10,645; 10,190; 10,288 | 3, 3, 3 | 8, 8, 8 | 7, 7, 7 | 15, 23, 17 | 30, 30, 29 | 2, 2, 2 | All |
| | 100 | 7,700; 8,700; 8,200 | 3, 4, 4 | 8, 13, 8 | 7, 8, 7 | 13, 42, 13 | 38, 51, 40 | 2, 4, 3 | All |
| | 200 | 5,350; 5,250; 5,450 | 6, 6, 6 | 211, 63, 14 | 13, 11, 12 | 602, 134, 26 | 251, 122, 82 | 38, 23, 5 | The third |
| nginx | 1,000 | 1,016; 1,178; 1,025 | 10, 11, 10 | 22, 61, 22 | 22, 22, 22 | 26; 3,490; 24 | 104, 152, 104 | 4, 4, 4 | Not the second |
| | 2,000 | 735, 735, 740 | 14, 14, 13 | 32, 118, 25 | 25, 25, 24 | 123; 1,770; 32 | 109, 315, 108 | 4, 5, 4 | Not the second |
| | 3,000 | | About 15,000 | About 20,000 | | | | 1,008; 129; 143 | None |
| The minute before the export | 6,250 | | 13, 13, 13 | 22, 48, 23 | 21, 22, 22 | 37, 137, 30 | 120, 155, 120 | 6, 13, 6 | All |
| During the export | 6,250 | | 14, 13, 14 | 26, 24, 26 | 26, 24, 26 | 38, 44, 34 | 133, 124, 127 | 8, 6, 7 | All |
| The minute from its start | 6,250 | 177, 176, 186 | 13, 13, 13 | 25, 32, 24 | 24, 22, 24 | 59, 96, 34 | 129, 133, 124 | 7, 7, 6 | All |

- The exports had 987,064, 986,216 and 988,221 orders, and took 30, 26 and 29 s. The goal was a million in a minute.
- In `shop` at 3,000 a second, a cancellation took a median of 99 to 106 ms and a refund 169 to 174 ms. Each waits for a provider's call.
- At 3,000 a second through nginx, 150,977, 127,345 and 150,396 orders were not accepted, while the nodes used only 1.4 to 1.6 of their three cores.

### The collapse behind nginx

A fourth run, at 253418d6 with steps of 24 s, sampled nginx too. It ran beside the climb of `plain` above. At 2,000 a second the accept p99 was 26 ms. After the step to 3,000, single seconds had 57 ms, 71 ms, 1.5 s and then about 15 s or more until the load ended.
nginx logged "no live upstreams" 164,708 times, which with `max_fails=0` means that every node was at `max_conns=300`. Its one process went from between 50% and 70% of a core to 98%, while the nodes used 1.5 cores. The step left 45,370 orders unaccepted.

So the limit that [prevents a storm of handshakes](ordinary-storefronts.md) is itself reached after a short delay, and the resends keep it there. We did not try more workers or a higher limit, so this is the capacity of that balancer's settings, and the nodes' own is unknown.

## What real orders cost the flash sale

Adjustments, metadata, cancellations, refunds, shipments and erasure may together make `flash` 5% dearer. No pair of commits isolates them, since they landed between changes for speed.
So we read a profile of one node at 6,250 orders a second, which was taken on a busy machine after they had all landed. Of its 10,054 samples outside the compiler, 14 had a method of those features on their stack, which is 0.14%.
A profile can't show a branch that was added to an older method, or the cache misses of a larger record, so this is a lower bound. All the code that reads and writes baskets, most of which `flash` needed before, had 6.8%.
