# What slots gained, on a quiet machine

The rebuilt engine was to cost 0.4 of release 0.1.0 (ec5ea85) on `flash`, to hold the latency limits at three times its rate, and to cost half of
PostgreSQL with Kafka on `plain`. **All are missed:** it costs 0.76, holds 1.7 times the rate, and costs 0.51 at 6,250/s and 0.83 at saturation.

## Method

Three series ran, each on a fresh 32-core AMD EPYC guest that ran nothing else. The nodes had cores 2, 4 and 6, and the load and simulators 8 to 31.
The guest shows no sibling threads, so the cores between the nodes' were left idle in case they are siblings. `verify` passed after every run of Larkspur.

```sh
bench/cost --larkspur BUILD --node-cores 2,4,6 --load-cores 8-31 --verify --step 8 --climb RATES
```

A cold cluster of six shards gets 40 s of load, and then a window of 15 s is measured. The load then climbs in steps of 8 s, whose last 6 s count.
A step *holds* if every order was accepted and the median of its seconds' p99s is within each limit. That is laxer than the p99 of the worst minute.
A pair of p99s below is the median second's and the worst second's, in ms.

## `flash` at 6,250 orders a second

The three rounds alternated. The first series, one run each, is in the last two rows.

| Commit | µs an order | Loop | Compiler | Other threads | Accept median | Accept p99 | Read p99 | Settling p99 |
|---|---|---|---|---|---|---|---|---|
| ec5ea85 | 316 | 238 | 31 | 48 | 13.6 | 41, 107 | 42, 107 | 103, 187 |
| ec5ea85 | 305 | 250 | 30 | 25 | 13.6 | 32, 64 | 35, 62 | 90, 131 |
| ec5ea85 | 320 | 255 | 39 | 26 | 14.7 | 46, 244 | 47, 241 | 107, 440 |
| e3887b7 | 229 | 165 | 48 | 16 | 12.9 | 34, 58 | 37, 57 | 70, 102 |
| e3887b7 | 241 | 177 | 49 | 16 | 13.7 | 35, 70 | 37, 72 | 78, 117 |
| e3887b7 | 245 | 170 | 57 | 18 | 13.4 | 35, 104 | 37, 102 | 97, 164 |
| ec5ea85 | 334 | 253 | 28 | 53 | 15.0 | 43, 146 | 43, 151 | 117, 354 |
| ca6b7c0 | 255 | 177 | 61 | 17 | 13.4 | 35, 54 | 37, 55 | 80, 99 |

The compiler is still at work in the window, and more so in the new build. Without it the ratio is 0.67. A longer warm-up was not measured.

## The climb

Each cell is the accept p99, in bold where the step held. The first series is again in the last row of each table.

| ec5ea85 | 7,500 | 8,750 | 10,000 | 11,250 |
|---|---|---|---|---|
| Round 1 | 54, 87 | 90, 113 | **46, 77** | |
| Round 2 | **35, 58** | 61, 79 | **44, 94** | |
| Round 3 | **50, 150** | 62, 93 | **41, 49** | |
| First series | 71, 134 | 79, 114 | 91, 114 | 8,356, 9,699 |

| e3887b7 | 10,000 | 12,500 | 15,000 | 17,000 | 18,750 | 21,000 | 23,000 |
|---|---|---|---|---|---|---|---|
| Round 1 | **35, 44** | **40, 57** | 133, 348 | 74, 111 | 74, 856 | 174, 247 | 147, 303 |
| Round 2 | **34, 42** | 52, 69 | **45, 76** | 99, 320 | 517, 3,719 | 97, 222 | 90, 150 |
| Round 3 | **35, 38** | **44, 54** | 71, 91 | 94, 173 | 69, 207 | 152, 367 | 163, 295 |
| First series, ca6b7c0 | **36, 45** | **38, 66** | **38, 48** | 97, 154 (at 17,500) | | 6,373, 9,175 (at 20,000) | |

- The highest rate below which every step held was 6,250, 7,500 and 7,500 for the old build, and 12,500, 10,000 and 12,500 for the new: 1.7 times.
  By the highest single step it is 1.25 times, and the old build's three rounds were not taken past 10,000. Steps this short are noisy.
- The new build accepted every order of its three rounds, and used 2.4 to 2.5 cores at 23,000 a second. It loses the limits with a third of each core idle, and the cause was not found.
  The old build left 372, 53 and 354 orders unaccepted, all outside the spans that were judged.
- No thread of the load took more than 0.39 of a core, and none of the simulators more than 0.55. The load's own p99 lag was 5 to 7 ms up to 15,000 a second, and up to 17 ms beyond.

## `plain` against PostgreSQL and Kafka

`bench/compare --cores 2,4,6 --load-cores 8-31 --rounds 1 --window 15`, with [the method of the earlier comparison](comparison.md#method). There was time for one round only.

| System | Warm-up, window s | µs at 6,250/s | Accept median, p99 | µs at saturation | Settled/s | Accept median, p99 |
|---|---|---|---|---|---|---|
| e3887b7 | 45, 15 | 130 | 12, 21 | 73 | 30,879 | 23, 84 |
| PostgreSQL and Kafka | 45, 15 | 254 | 26, 46 | 88 | 32,948 | 114, 235 |
| ca6b7c0, a trial in the first series | 25, 10 | 134 | 13, 22 | 107 | 26,546 | 228, 8,389 |
| PostgreSQL and Kafka, a trial in the second | 30, 10 | 313 | 30, 169 | 109 | 24,655 | 149, 337 |

## Each service in groups of its own

The second series ran `flash` at `--rate 3000` with `--service-nodes intake=0+1+2,payment=0+1+2,stock=0+1+2,shipping=0+1+2`, alternating.

| Commit | µs an order | Accept median | Accept p99, median second | Worst second |
|---|---|---|---|---|
| ec5ea85 | 525, 470, 487 | 9.5, 8.9, 8.9 | 20, 18, 19 | 138, 24, 35 |
| d47b634 | 390, 361, 386 | 13.4, 12.5, 13.1 | 34, 34, 34 | 116, 101, 91 |

The new build costs 0.79 of the old, and answers later. One pair in the first series gave 484 for ec5ea85 and 419 for ca6b7c0.

## The profile beside the prototype's

These are µs an order on `flash` at 6,250/s, from one profile each of node 0 (`bench/cost --profiler`, and the prototype's `run … profile floor`).
The prototype and ca6b7c0 ran in the first series. The prototype had already run `plain`, so its compiler had less left to do.

| Part | e3887b7 | ca6b7c0 | Prototype | e3887b7 less the prototype |
|---|---|---|---|---|
| Compiler | 58.2 | 54.4 | 5.5 | 52.7 |
| Engine and rules | 28.2 + 17.0 | 22.5 + 16.8 | 3.0 | 42.2 |
| Rows in memory | 17.8 | 18.8 | 2.2 | 15.6 |
| Replication | 11.3 | 8.7 | 0.8 | 10.5 |
| Log and sync | 16.4 | 15.3 | 7.3 | 9.1 |
| Loop | 10.5 | 10.2 | 2.2 | 8.3 |
| API | 7.0 | 6.5 | 1.1 | 5.9 |
| Waking | 6.0 | 6.1 | 1.8 | 4.2 |
| HTTP/2 | 14.1 | 13.3 | 10.5 | 3.6 |
| Collector, digests and the rest | 4.8 | 6.1 | 1.2 | 3.6 |
| Stored orders | 7.7 | 7.2 | 4.3 | 3.4 |
| Sockets | 11.2 | 10.9 | 9.8 | 1.4 |
| JSON | 16.8 | 15.6 | 20.2 | −3.4 |
| Total | 227 | 212 | 70 | 157 |

The compiler, the engine with its rules, and rows in memory make up 70% of the difference.

## Figures of release 0.1.0 that these replace

`IDLE_S=30 WARM_S=40 bench/sale flash 3000 60`, with three unpinned nodes, gave a median accept of 11 to 12 ms and a p99 of 22 to 25 ms in three runs.
