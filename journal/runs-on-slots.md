# What slots gained, on a quiet machine

The rebuilt engine was to cost 0.4 of release 0.1.0 (ec5ea85) on `flash`, to hold the latency limits at three times its rate, and to cost half of
PostgreSQL with Kafka on `plain`. **All are missed.** [With polling, and fully warm](#with-polling-and-fully-warm), it costs 0.57 on `flash` and holds 1.4 times the rate
in two rounds of three. On `plain` it costs 0.53 at 6,250/s and 0.83 at saturation. The sections before that one give the earlier series,
which measured `flash` while the compiler was still at work, and found 0.76, 1.7 times, 0.51 and 0.83.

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

## With polling, and fully warm

Two more series measured b29a8fe, which [polls busy sockets once a tick](polling.md). Each had a fresh guest of the same kind, with the same cores
and the same meaning of *holds*. The first ran `flash`, and the second `plain` and the profile. `verify` passed after every run of Larkspur.

```sh
bench/cost --larkspur BUILD --node-cores 2,4,6 --load-cores 8-31 --verify \
  --warm 100 --window 30 --step 10 --climb RATES -- --warm-up 20s
```

Both builds' nodes warm up for 20 s before they serve. They then get 100 s of load, so that the window of 30 s comes well after the first checkpoint,
which makes the JVM recompile. The last 8 s of each step count. Both the code and the method differ from the earlier series, so these runs do not say what polling gains alone.
Services in groups of their own were not measured again.

### `flash` at 6,250 orders a second, warm

The runs are in the order in which they ran.

| Commit | µs an order | Loop | Compiler | Other threads | Accept median | Accept p99 | Read p99 | Settling p99 |
|---|---|---|---|---|---|---|---|---|
| ec5ea85 | 270.5 | 254.5 | 2.8 | 13.2 | 13.1 | 27, 50 | 28, 52 | 68, 94 |
| b29a8fe | 154.2 | 143.2 | 4.5 | 6.4 | 12.8 | 35, 56 | 39, 57 | 107, 136 |
| ec5ea85 | 268.9 | 252.6 | 3.5 | 12.8 | 13.1 | 25, 74 | 28, 74 | 68, 121 |
| b29a8fe | 160.6 | 148.5 | 4.4 | 7.7 | 13.1 | 36, 50 | 40, 50 | 111, 154 |
| ec5ea85 | 270.7 | 254.9 | 4.1 | 11.7 | 13.0 | 25, 53 | 28, 52 | 71, 99 |
| b29a8fe | 147.8 | 138.0 | 3.8 | 6.0 | 12.6 | 36, 54 | 39, 58 | 108, 134 |

The ratio of the medians is 0.57, and the rounds gave 0.57, 0.60 and 0.55. The compiler is now at most 3% of either build.
In the median second, the new build's accept p99 is about 10 ms longer than the old one's, and its settling p99 about 40 ms longer.

### The climb, warm

Each cell is the accept p99, in bold where the step held.

| ec5ea85 | 7,500 | 8,750 | 10,000 | 11,250 | 12,500 |
|---|---|---|---|---|---|
| Round 1 | **27, 33** | **49, 104** | 68, 245 | 72, 141 | 79, 187 |
| Round 2 | **37, 146** | **45, 126** | 72, 86 | 121, 1,147 | 8,716, 9,437 |
| Round 3 | **31, 60** | **33, 95** | 61, 117 | 80, 151 | 1,614, 3,539 |

| b29a8fe | 12,500 | 15,000 | 17,000 | 19,000 | 21,000 | 23,000 |
|---|---|---|---|---|---|---|
| Round 1 | **38, 109** | 55, 74 | 82, 107 | 78, 201 | 169, 700 | 551, 770 |
| Round 2 | 93, 232 | 65, 218 | 122, 586 | 180, 281 | 93, 565 | 188, 631 |
| Round 3 | **45, 92** | 56, 73 | 87, 135 | 90, 297 | 189, 750 | 177, 602 |

- The old build held 8,750 in every round. The new one held 12,500, which is 1.4 times as much, in two rounds. In round 2 it held no step, and no rate between 6,250 and 12,500 was tried.
  Its first step doubles the rate, where the old build's adds a fifth.
- The new build accepted and settled every order. The old one was overloaded at 12,500 in rounds 2 and 3, and left 2,803 orders unaccepted in round 2.
- The new build loses the limits before it runs out of CPU: its nodes used 1.7 to 2.0 of their three cores at 15,000 a second, and 2.5 to 2.7 at 23,000. These runs do not show why.
- No thread of the load took more than 0.36 of a core, and none of the simulators more than 0.55. Against the new build, the load's own p99 lag was 6 to 8 ms up to 15,000 a second, and up to 27 ms beyond.

### `plain`, in three rounds

Each round was `bench/compare --systems larkspur baseline --cores 2,4,6 --load-cores 8-31 --rounds 1 --window 15`, with that script's own warm-up.
This guest's host was busy at first. The guest's cores waited for the host's for 149, 59 and 6 s in the three rounds, against under 2 s in each run of `flash`.
Both systems got cheaper as that wait fell, so round 3 is the cleanest.

| Round | System | µs at 6,250/s | Accept median, p99 | µs at saturation | Settled/s | Accept median, p99 |
|---|---|---|---|---|---|---|
| 1 | b29a8fe | 180 | 20, 66 | 119 | 22,270 | 256, 3,768 |
| 1 | PostgreSQL and Kafka | 339 | 29, 56 | 131 | 22,006 | 172, 331 |
| 2 | b29a8fe | 153 | 15, 30 | 98 | 24,712 | 48, 214 |
| 2 | PostgreSQL and Kafka | 291 | 28, 51 | 119 | 24,306 | 154, 286 |
| 3 | b29a8fe | 136 | 14, 27 | 92 | 25,641 | 31, 97 |
| 3 | PostgreSQL and Kafka | 267 | 28, 51 | 112 | 25,935 | 152, 276 |

Larkspur cost 0.53, 0.53 and 0.51 of the baseline at 6,250/s, and 0.91, 0.82 and 0.83 at saturation.

### The profile, warm

This is one run of the `bench/cost` command above, with `--profiler` and no climb. It cost 175 µs an order, against 148 to 161 on the other guest without the profiler.
The prototype's figures are the earlier ones, from yet another guest, so small differences mean little.

| Part | b29a8fe | Prototype | Difference |
|---|---|---|---|
| Engine and rules | 28.1 + 18.1 | 3.0 | 43.2 |
| Rows in memory | 18.3 | 2.2 | 16.1 |
| Replication | 12.7 | 0.8 | 11.9 |
| Log and sync | 16.1 | 7.3 | 8.8 |
| Loop | 9.2 | 2.2 | 7.0 |
| API | 8.1 | 1.1 | 7.0 |
| Sockets | 13.4 | 9.8 | 3.6 |
| HTTP/2 | 14.0 | 10.5 | 3.5 |
| Collector, digests and the rest | 4.2 | 1.2 | 3.0 |
| Waking | 3.5 | 1.8 | 1.7 |
| Compiler | 6.8 | 5.5 | 1.3 |
| Stored orders | 4.9 | 4.3 | 0.6 |
| JSON | 17.2 | 20.2 | −3.0 |
| Total | 175 | 70 | 105 |

The engine with its rules, rows in memory and replication make up 68% of the difference. The compiler no longer explains it.
