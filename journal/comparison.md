# Comparing with the alternatives

The design expected Larkspur to cost half of the batched PostgreSQL and Kafka baseline, which had measured 421 to 437 µs an order at
6,250 orders/s on three cores, and 186 to 202 µs at saturation. Larkspur first measured 214 to 254 and 125 to 136. Set against those old
figures, it would have looked close to the goal. Run side by side, [it costs more than the baseline](#the-run-on-a-quiet-machine).

## The old figures were the wrong guess

They were taken beside other benchmarks, with settings chosen for seven cores. Unchanged, the baseline now cost 291 and 81 µs, so the
goal is missed against that version too. Then it got its turn at tuning. One run each, with 9 to 14 other cores busy, and windows of 20 s:

| Intake | Partitions | Batch, status ms | Warm-up s | µs at 6,250/s | Accept p99, settle p99 ms | µs at saturation | Settled/s |
|---|---|---|---|---|---|---|---|
| HTTP/1.1, as it was | 2 | 25, 50 | 60 | 291 | 118, 444 | 81 | 34,961 |
| HTTP/2 | 1 | 25, 50 | 60 | 222 | 36, 165 | 65 | 42,469 |
| HTTP/2 | 1 | 25, 200 | 60 | 189 | 34, 440 | 61 | 42,748 |
| HTTP/2 | 1 | 50, 200 | 60 | 167 | 60, 483 | 63 | 39,124 |
| **HTTP/2** | **1** | **35, 100** | **45** | 199 | 43, 259 | 70 | 39,006 |
| HTTP/2 | 1 | 35, 100 | 150 | 200 | 43, 268 | 65 | 41,362 |

Its cost at a fixed rate is mostly a cost per batch, so it can be made almost as cheap as one likes by waiting. The rule chosen was the
cheapest setting that about keeps Larkspur's own limits, 50 ms to accept and 250 ms to settle. The last row shows that 45 s warms it enough.
HTTP/2 is what Larkspur's load speaks. Newer versions of PostgreSQL were not tried.

## The engines

One run each, 45 s of warm-up and a window of 15 s, with 7 to 18 other cores busy. Repeats differ by a fifth, which is more than most settings do.

| Restate: partitions, threads, open orders | µs | Settled/s | DBOS: connections, `commit_delay` µs, open orders | µs | Settled/s |
|---|---|---|---|---|---|
| **6, 3, 2,048** | 3,070; 2,566 | 970; 1,163 | 64, 0, 256 | 3,400 | 847 |
| 6, 3, 4,096 | 3,019 | 988 | 16, 0, 256 | 4,455 | 370 |
| 6, 1, 2,048 | 3,216 | 500 | 64, 1,000, 256 | 3,042 | 966 |
| 3, 2, 2,048 | 3,411 | 874 | 32, 300, 64 | 2,812; 3,411 | 948; 813 |
| 3, 1, 2,048 | 5,587 | 500 | **32, 1,000, 64** | 2,902 | 984 |

Restate did worse in two of the three rounds that count (4,254 and 5,122 µs) than in these trials. The cause was not found.

## Where Larkspur's CPU goes

Two rehearsals gave 232 and 233 µs at 6,250/s, and 126 and 139 µs at 17,700/s. A line through the two loads gives about 80 µs an order
plus one whole core that does not depend on the rate. So the part for each order is alone about the baseline's whole cost at
saturation, and longer ticks can't reach the goal there.

One node's profile at 6,250/s, in the first rehearsal: the loop 73%, a RocksDB merge 17%, the collector 5%, checkpoints 3%. Within the loop, and
overlapping: system calls 17% of the whole (the log's sync 9), HTTP/2 with the API and providers' answers 17%, handlers 16%, sealing 14%, and
receiving Raft messages 12%. No single part is large. Fewer shards and longer ticks were not tried, since the comparison is of the defaults.

## Saturating an open loop

The others' generators are closed loops. Larkspur's sends whatever happens, and far past capacity it would measure refusals and resends. So the script
climbs 6% a second until 40,000 orders are behind, and measures at the best rate settled over three seconds. That rate then held for 36 s with
nothing refused, on 2.3 to 2.5 cores, so the true limit may be somewhat higher.

The warm-up also showed that a cold cluster on three cores can't take 6,250 orders/s at once: in five runs, 2,600 to 19,700 orders of
its first 20 s got no decision after every try. `verify` passed with them in the history.

## The first full run, on a busy machine

Commit 17df7c0, on a 32-core AMD EPYC guest with one virtual disk. Other work kept 8 to 17 of the other 23 cores busy, and shared the
disk and the last cache. Each cell has the three rounds in order.

| System | Load | Settled/s | CPU µs an order | Cores used | Accept median, ms | Accept p99, ms |
|---|---|---|---|---|---|---|
| Larkspur | 6,250/s | 6,256; 6,247; 6,250 | **254, 214, 231** | 1.6, 1.3, 1.4 | 10, 7, 9 | 36, 25, 23 |
| PostgreSQL and Kafka | 6,250/s | 6,219; 6,264; 6,262 | **222, 196, 214** | 1.4, 1.2, 1.3 | 25, 24, 24 | 48, 43, 44 |
| Larkspur | saturation | 18,768; 17,746; 19,237 | **136, 128, 125** | 2.5, 2.3, 2.4 | 28, 21, 22 | 128, 80, 68 |
| PostgreSQL and Kafka | saturation | 36,609; 41,194; 41,221 | **78, 64, 69** | 2.9, 2.6, 2.8 | 105, 92, 97 | 230, 382, 186 |
| Restate | saturation | 702; 986; 573 | **4,254; 3,024; 5,122** | 3.0, 3.0, 2.9 | 181, 98, 33 | 1,504; 2,024; 2,561 |
| DBOS | saturation | 758; 961; 1,038 | **3,754; 2,965; 2,728** | 2.8, 2.8, 2.8 | 18, 14, 13 | 65, 50, 47 |

| Larkspur's CPU as a share of | By round | Goal | |
|---|---|---|---|
| PostgreSQL and Kafka's, at 6,250/s | 1.14, 1.09, 1.08 | 0.5 | Missed |
| PostgreSQL and Kafka's, at saturation | 1.73, 2.00, 1.82 | 0.5 | Missed |
| Restate's, at saturation | 0.032, 0.042, 0.024 | 0.05 | Met |
| DBOS's, at saturation | 0.036, 0.043, 0.046 | 0.05 | Met |

The last two margins are within the noise: against Restate's best trial, 2,566 µs, the share would be 0.049 to 0.053. Neither engine
reaches 6,250 orders/s. Larkspur's cost at that rate is 0.045 to 0.085 of theirs at saturation.

The [run on a quiet machine](#the-run-on-a-quiet-machine) came after more work on speed, and every ratio stayed about where it was. Both
Larkspur and PostgreSQL with Kafka cost more there, on another guest, so only ratios carry from one run to the other. A rehearsal between them,
at commit d986c00 with 20 s of warm-up, windows of 8 s, two cores for the load and 13 to 16 others busy, gave shares of 0.61, 2.03, 0.047 and 0.061.

## A light load, on the same busy machine

Three nodes with default settings shared nine cores of that machine with the load and simulators, while other work kept 10 to 13
more busy. The commit is 17df7c0, and `verify` passed.

```sh
./larkspur up --dir D
./larkspur load --dir D --rate 1500 --step 20s=3000 --duration 60s   # to warm up
./larkspur load --dir D --rate 3000 --duration 40s                   # three times
```

| | Measured | Goal | |
|---|---|---|---|
| Median accept on `flash` at 3,000/s | 8.0, 8.4 and 8.6 ms, with a p99 of 20 to 21 ms. It includes the load's own hold, a median of 1.5 ms | Under 5 ms | Missed |
| An idle node's share of a core, 15 to 45 s after its start | 5.1 to 5.5% | Under 2% | Missed |
| The same after those loads, in three spans of 30 s in a row | 1.5 to 1.8%, 1.6 to 1.7%, 2.0 to 2.5% | Under 2% | Met on average (1.8%), but not in every span |

Idle CPU is each node's user and system time from `/proc`, and the ranges span the three nodes.

## The run on a quiet machine

What a `plain` order costs in CPU, on the same three cores. **A batched outbox on PostgreSQL and Kafka is cheaper than Larkspur**:
Larkspur costs 1.04 times as much at 6,250 orders/s and 1.8 times at saturation, where the goal was half. Restate and DBOS cost
23 to 26 times as much as Larkspur at saturation.

```sh
sudo JAVA_HOME=/path/to/jdk-25 bench/compare --cores 2-4 --load-cores 8-13
```

That takes half an hour, on Debian with Maven and npm. It installs PostgreSQL from Debian, Kafka and the Java
libraries from Maven Central, and Restate from npm. It needs root to run the two engines in a network namespace with only loopback,
since Restate looks for updates when it starts. `--systems` picks some of them. It exits 1 if a system fails or gives a wrong answer.

### Results

Commit 7f92c6e, on a 32-core AMD EPYC guest (family 25) with one virtual disk, which ran nothing else. Each cell has the three rounds in order.

| System | Load | Settled/s | CPU µs an order | Cores used | Accept median, ms | Accept p99, ms |
|---|---|---|---|---|---|---|
| Larkspur | 6,250/s | 6,249; 6,251; 6,249 | **257, 238, 256** | 1.6, 1.5, 1.6 | 11, 10, 10 | 31, 26, 34 |
| PostgreSQL and Kafka | 6,250/s | 6,281; 6,233; 6,227 | **242, 230, 252** | 1.5, 1.4, 1.6 | 28, 26, 27 | 146, 49, 54 |
| Larkspur | saturation | 15,672; 18,760; 17,594 | **151, 148, 149** | 2.4, 2.8, 2.6 | 23, 106, 58 | 102; 6,292; 350 |
| PostgreSQL and Kafka | saturation | 32,670; 32,159; 34,464 | **84, 89, 83** | 2.8, 2.9, 2.9 | 111, 115, 110 | 254, 257, 222 |
| Restate | saturation | 825; 762; 826 | **3,604; 3,897; 3,593** | 3.0, 3.0, 3.0 | 153, 133, 323 | 1,515; 1,677; 1,568 |
| DBOS | saturation | 793; 802; 778 | **3,461; 3,520; 3,567** | 2.7, 2.8, 2.8 | 18, 17, 18 | 62, 61, 63 |

| Larkspur's CPU as a share of | By round | Goal | |
|---|---|---|---|
| PostgreSQL and Kafka's, at 6,250/s | 1.06, 1.04, 1.02 | 0.5 | Missed |
| PostgreSQL and Kafka's, at saturation | 1.79, 1.66, 1.79 | 0.5 | Missed |
| Restate's, at saturation | 0.042, 0.038, 0.042 | 0.05 | Met |
| DBOS's, at saturation | 0.044, 0.042, 0.042 | 0.05 | Met |

- At 6,250/s the two cost about the same, and Larkspur accepts in two fifths of the time. At saturation it settles half as many.
- The margin over the engines is thin: their best [trials](comparison.md#the-engines), on another machine, cost a fifth to a
  third less. Neither reaches 6,250 orders/s. Larkspur's cost at that rate is 0.06 to 0.07 of theirs at saturation.
- In the second round Larkspur's climb chose 20,407 orders/s, more than it could keep up. It shed load, and 3,903 of 734,652 orders got no decision.
- Larkspur's warm-up, a cold start at 6,250/s and then the climb past its limit, left 11% of its orders with no decision in each round.

### Method

The systems run in turn, three times over, each time from empty disks. Here each round was a call with `--rounds 1`.
All of a system's processes share the three cores, and its
load and providers have six others. CPU is those processes' user and system time, divided by the orders settled in a window of 30 s.

| | Larkspur | [PostgreSQL and Kafka](../experiments/postgres-kafka/README.md) | [Restate and DBOS](../experiments/workflow-engines/REPORT.md) |
|---|---|---|---|
| Counted | Three nodes | Primary, standby, three brokers, four services | Three Restate nodes, or primary and standby; the service |
| Versions | JDK 25, as all the JVMs here | PostgreSQL 15.18, Kafka 4.4.0 | Restate 1.8.1, DBOS 1.1.0-m6 |
| Settings | Defaults | One partition, a commit each 35 ms, statuses each 100 ms | Restate: 6 partitions and `tuned.toml`. DBOS: 32 connections, `commit_delay` 1 ms |
| Warm-up | 45 s at 6,250/s, then a climb until 40,000 orders are behind | 45 s at 6,250/s, then 15 s flat out | 45 s flat out |
| Saturation | Open loop, at the best rate of the climb | Closed loop, 40,000 unsettled | Closed loop, 2,048 or 64 unsettled |
| Check, passed in every round | `verify` | Acknowledged orders, all tables and provider calls agree | Every order made its four calls, once and in order |

The fixed rate is measured after saturation, when the JIT has had most time. The others' settings come from
[a few trials each](comparison.md). Longer batches make PostgreSQL and Kafka a sixth cheaper still at 6,250/s, but take its
accept p99 past the 50 ms that Larkspur is held to.

### What differs

Each system takes an order over HTTP, answers once it is on two disks, and makes four provider requests for it. None uses TLS, and
no load or provider runs inside a measured process.

| Difference | Favours |
|---|---|
| Larkspur keeps and syncs three copies. PostgreSQL and Restate keep two, and Kafka's three are not synced | The others |
| Larkspur and Restate survive the loss of a node. PostgreSQL here has no fail-over, and stops committing without its standby | PostgreSQL and Kafka, DBOS |
| Larkspur commits each provider call as in doubt before making it. The others call first, and may repeat a call after a crash | The others |
| Larkspur checks a key, validates the order, and keeps its history, a customer's list and retry state. The others have only the happy path | The others |
| Larkspur has 24 shards, and ticks of at most 12 ms. One partition with 35 ms batches is far cheaper, but its accepts take 2.5 times as long | PostgreSQL and Kafka |
| Larkspur's "saturation" leaves 0.2 to 0.6 of a core idle, so its batches are smaller than they could be | The others |
| The engines are called, and call providers, over HTTP/1.1. The other two use HTTP/2, which costs less | Larkspur, PostgreSQL and Kafka |
| Larkspur's load may hold requests for 4 ms, and its simulators answers for 5 ms, to share packets. The others' send at once, or each millisecond | Larkspur |
| Restate and DBOS are general engines, and were tuned only briefly. This DBOS is a pre-release | Larkspur |
| A window may hit or miss a RocksDB merge or a PostgreSQL checkpoint. One merge was 17% of a node's CPU over 18 s; [over a long run](compaction.md#the-runs-of-release-010) merges cost three replicas about 11 µs an order | Either |
| The stores hold under three million orders and fit in memory. The kernel's own threads, which write pages back, are not counted | Unknown |
