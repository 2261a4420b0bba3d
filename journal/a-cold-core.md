# A core whose caches are always cold

## The problem

[The last try](a-busy-core.md) missed every goal of speed, and left the tree dearer than release 0.5.0. Lone nodes side by side put the difference at 12% to 14% of the loop.
[Another file](cost-of-the-additions.md) prices each addition. This one says where the time of three one-core nodes goes, and what was tried against it.

**Every goal was missed again.** The changes below take a few per cent each off the loop. An open order's objects and garbage were not halved, and the messages between the API and intake are as they were.

## Where the time goes

Three nodes had a core each, and their data in memory, at 3,500 `flash` orders a second. Each column is one run on a shared machine, which was busier the second time, so only the shares can be compared.

| Per cent of the loops, by a profile of all three nodes | Before | After |
|---|---|---|
| Storefronts' requests: parsing, intake, reads and lists | 22 | 22 |
| Peers' messages, and the answers and calls that an acknowledgement releases | 22 | 23 |
| The answers and calls that the node's own sync releases | 6 | 3 |
| Writes to sockets | 9 | 11 |
| Verdicts | 10 | 8 |
| Reading providers' answers | 4 | 5 |
| Sealing entries | 6 | 6 |
| Waking and waiting for input | 5 | 5 |
| Writing the log, applying others' entries, and pulses | 5 | 5 |
| The rest | 11 | 12 |

The profile is flat. No method has more than about 3%, the kernel has a sixth, and about a fifth of the loop's samples are at loads that wait for memory one after another.

## The compiler

[Lone nodes ran side by side](../experiments/side-by-side/README.md) on one core at 1,300 orders a second, with their compilers on other cores. Two like nodes differ by about 1%.

| Setting, with the ahead-of-time cache | The loop after 60 to 80 s | The optimizing compiler's CPU |
|---|---|---|
| As it was | 1.00 | 10.7 s |
| **No delay of profiling** | 0.96 to 0.97 | 11.9 s |
| That, and thresholds at a tenth | 0.91 to 0.92 | 18.8 s |
| That, and the JVM's own inlining limits | 0.88 to 0.89 | 42.4 s |

A warm node with the cache had been 4% to 7% slower than one without. JDK 25 multiplies the thresholds by 100 or 250 for each method that its training has seen, so what the training left to the first compiler stayed there.

**Only the first change stays.** Thresholds at a tenth were on for an hour, and were taken back. In one run of two nodes that shared a core with their compilers, the loop took 29% to 35% of it in the first 45 s, against 21% to 25%.
That is when a restarted node can least afford it, and [an earlier trial](a-busy-core.md#the-compiler) saw the gain shrink to 1% or 2% after 90 s. Timing them with the compilers on other cores had hidden the cost.

## Changes to the code

| Change | Its gain | How it was measured |
|---|---|---|
| A commit's calls are written straight into their batch, with no request or callback for each | 2.4% of the loop. An order leaves 32.5 KB of garbage where it left 35.6, and a call in flight has three objects fewer | Lone nodes side by side |
| All that a tick's verdicts need is fetched side by side, and the time of day is read once a turn | 1.7% of the loop | The same |
| Ticks follow the rule of release 0.5.0 again, and so reach 16 ms when the loop is 70% busy | 3 points of a core, for 2 ms more in the median and no worse a p99 | Two fleets of twelve machines at 20,000 orders a second, with the rules alternating every 8 s |
| Patterns, streams and maps are gone from the code that runs once a tick | None that lone nodes show. They had been 3% to 4% of the loop in a profile of three nodes | The lone nodes' load has no peers, no UUIDs as keys and no sold-out items |
| A busy operation with no failure may stand still for 300 ms before the gate finds its provider silent | Not timed | At 15,000 orders a second, the simulators' own pauses had made the gate queue calls. A patience of 400 ms, and one of 230 ms for every operation, both failed the tests of outages |

## What failed

| Guess | Result |
|---|---|
| The loop is dear because its core sleeps between ticks | A spinning process of idle priority on each core took 7% off, from 236 to 220 µs at 3,500 a second. That is not the main cause |
| A young generation of 3 or 16 MB would stay in the cache | Nothing, though four JVMs shared the core |
| Prefetches that bypass the caches, headers of the usual size, or no limit on traps | Nothing |
| The serial collector | 4% less, but pauses of 18 ms against 11 |
| The p99 is lost by the order of a tick's work | Nodes were slowed by running without the optimizing compiler, and stalled for 22 ms every 2 s. Verdicts taken as they are read, answers before calls, providers' answers last, and hurried forwards gained nothing that a second run repeated |
| Reading a storefront's requests in parts keeps the loop prompt | Not splitting them took 4% to 9% less CPU in both of those runs, with no worse a p99. It was not tried on real nodes, and the code is unchanged |

Two attempts at a climb failed. In the first, four clusters shared a guest whose host withheld up to half of its cores, so `bench/cost` now reports that share.
In the second, three climbs were cut off by our own time limit while `verify` read millions of orders, and their figures were lost.

## Against release 0.5.0

Three clusters ran side by side on one disk of a guest with 32 cores, whose host withheld at most 1%. Each ran `bench/cost --warm 44 --window 60 --step 62 --climb ...` with the later commit's load, and with `--compiler-cores` set to its load's cores.
Commit 03b2fd6f had its cache. The third cluster added `-- --tls --backup=B --archive=A --archive-after=30s`, with both folders in memory.
It is one run, without `verify`. No order was lost or left unsettled by the load's count, and the simulators' and the load's busiest threads took at most half a core.

| Build | Orders a second | Held | µs an order | On the loops | Compilers | Checkpoints, merges and log files | Syncs | Accept, median and p99, in ms | Settling, the same | Pauses, median and worst | Per cent computing, in the kernel, waiting for the disk, and idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 6,250 | Yes | 188 | 154 | 17 | 7 | 9 | 12, 22 | 89, 122 | 10, 13 | 32, 7, 5, 57 |
| | 10,000 | Yes | 168 | 147 | 5 | 7 | 8 | 14, 29 | 106, 153 | 16, 19 | 46, 10, 5, 38 |
| | 12,500 | Yes | 160 | 135 | 8 | 9 | 6 | 19, 42 | 123, 184 | 17, 24 | 58, 9, 3, 30 |
| | 15,000 | No | 149 | 126 | 4 | 13 | 4 | 23, 49 | 124, 189 | 19, 22 | 65, 10, 2, 23 |
| 03b2fd6f | 6,250 | Yes | 199 | 158 | 23 | 7 | 10 | 12, 21 | 91, 124 | 10, 15 | 34, 8, 4, 53 |
| | 10,000 | Yes | 170 | 146 | 7 | 7 | 8 | 15, 32 | 113, 171 | 13, 17 | 48, 10, 4, 37 |
| | 12,500 | Yes | 162 | 136 | 8 | 10 | 6 | 20, 46 | 134, 215 | 17, 25 | 59, 9, 2, 29 |
| | 15,000 | No | 164 | 127 | 8 | 22 | 4 | 26, 63 | 140, 225 | 19, 26 | 73, 9, 2, 16 |
| With TLS, a backup and an archive | 6,250 | Yes | 314 | 219 | 43 | 19 | 10 | 15, 38 | 104, 167 | 29, 38 | 57, 8, 2, 32 |
| | 8,500 | No | 267 | 200 | 17 | 20 | 7 | 26, 226 | 142, 528 | 35, 52 | 67, 9, 2, 22 |
| | 10,000 | No | 253 | 189 | 15 | 18 | 5 | 32, 442 | 150, 729 | 35, 77 | 76, 9, 1, 14 |
| | 12,500 | No | 220 | 162 | 11 | 22 | 3 | 64, 426 | 245, 803 | 31, 51 | 83, 8, 1, 8 |

**The loop now costs what 0.5.0's does, within 3% at each rate, although it makes a fifth call.** Before these changes it took 179 µs against 144 at 6,250, in a shorter run with the data in memory. An order is still five to eight times as dear as the roofline.
At 15,000 the control missed only the limit for reads, by 2 ms. The later build missed by more, and its files and its garbage grew, which suggests that some calls queued. The median second's p99 was 56 ms, so the miss is steady and no single stall.
The idle time is probably the wait for the next tick, which is 16 ms by then. A request waits for that tick, and now and then for a pause of 19 ms too.

With TLS, a backup and an archive, an order leaves about 60 KB of garbage against 37, and pauses are two to three times as long. The three were not priced apart, and that is the largest gap that has not been profiled.

## Against PostgreSQL and Kafka

This tree had one round of `bench/compare --warm 35 --window 20`, shortly before b514216b, which was verified and still had the lower thresholds. It settled 18,900 a second at 134 µs and an accept p99 of 6.8 s, against 28,000 at 95 µs.
At 6,250 it cost 179 µs against 281, with a p99 of 23 ms against 62. That is worse than the three of commit edaf9b77, which had no dispatch.
Those settled 21,100 to 27,500 a second at 69 to 92 µs, against 23,100 to 36,400 at 78 to 125 µs. At 6,250 they cost 119 to 172 µs, against 257 to 346.
The tool then stopped its climb at 1.9 cores, and now goes on into overload, where an order costs more. The two causes have not been told apart.

## What stands in the way

- **The work is spread thin, and waits for memory.** The roofline of 26 µs counts no wait for memory. No single change that we know of is worth more than 5%, and the goal needs a third.
- **There is a cliff.** Once calls queue on disk, an order costs about twice as much: checkpoints and merges take 45 to 80 µs, and pauses copy 39 MB in 70 to 130 ms. A node that has fallen off does not come back while the rate lasts.
- **Collections.** An open order still has over 20 objects, and a pause takes 11 ms at 6,250 a second. The first two after a start take 30 to 160 ms, since they copy all that the rehearsal left. A collection before the node says that it is ready is untried.
- **The cache's profiles.** Without them (`-XX:-AOTReplayTraining`) a warm loop was 3% to 4% cheaper in two runs. They stay, since [a restart into a sale is far worse without them](starting-warm.md#the-profiles-stay).
