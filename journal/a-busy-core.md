# Holding the limits on a busy core

## The problem

Three one-core nodes of release 0.5.0 held 12,000 to 15,000 `flash` orders a second. The goal was 20,000, and three quarters of the CPU for each order at 6,250.
Latency gave out when the loops were little more than half busy, long before the CPU did. Earlier profiles blamed long ticks, collections, the compiler, and calls that joined the stored queue although their provider was healthy.

**Both goals were missed.** This file says what was changed, what could be measured, and where to go on. [Batches](batches.md) have a file of their own. [The next try](a-cold-core.md) took the rule for ticks back.

## What was changed

| Change | Why | What is known of its own gain |
|---|---|---|
| Ticks stay at 10 ms until the loop is 80% busy, and reach 16 ms at 95% | They used to reach 16 ms at 70%, which paid with latency for CPU that the node did not need | With the next two rows, a prototype took the accept median and p99 at 17,500 from 35 and 111 ms to 22 and 62. It was not timed alone, nor on separate machines, where packets cost more |
| The loop has time slices of 0.3 ms, and the log's syncs of 0.1 ms | A thread that wakes preempts only one with a longer slice. A sync could wait 3 ms for its own loop, and the loop as long for a merge | As above |
| An open gate lets a quarter of a second's usual calls out at once, and not only 600 | After a stall of 90 ms, a busy node queued calls on disk | On `plain` at 25,000, a prototype took the median from 283 to 33 ms |
| The gate waits four ticks before it takes overdue calls for a silence | Its patience can be as short as 50 ms. After a stall the node took new orders before it had read the answers in its sockets, found the provider silent, and queued every call | Found by reading, as the likely second cause of queueing. `OutageDetectorTest` shows it, and no run has confirmed that it was the one. The silence still counts from the first look |
| Calls in flight are counted by kind and age as they come and go | The health report read every slot three times each second | The scan took 19 of 385 µs an order on an overloaded node's loop. It is gone from the profile |
| The calls of one commit share their origin | Each made its own, and kept it while in flight | One object less for each call |
| A pulse asks for the log's free space only if the log has a disk of its own | It made four system calls where two will do | Not timed |
| The warehouse simulator remembers recent bookings | Each dispatch read two lines of its ledger back | That was 13 of 85 µs an order on its busiest thread |

## Measuring

The load timed each answer only after it had parsed all earlier ones of the same burst, and sent nothing meanwhile. It now times answers as they come, parses them in between, and holds requests only until there are enough to fill a few packets.
Its p99 lag at 17,500 orders a second was 6 to 8 ms, where earlier runs had 10 to 13. That is a change of the measure and no gain of the nodes, so `bench/cost --tools` gives two builds the same load.

`bench/cost` also reports collections, and can lend the compilers other cores while the nodes warm up. `bench/compare` now climbs until the cores are full, and not only until orders pile up. It has not been run since.

**Two attempts at a climb failed, and each teaches something.** Both ran two clusters at once on one disk, with 1ad3201a beside these changes.

- Cold nodes got 4,000 orders a second, and 12,000 after 9 s. Eleven of twelve clusters collapsed and stayed so, although their compilers had cores of their own for 36 s. Once overloaded, a node runs other code, so it never warmed up.
- After 56 s at 6,250, both builds cost the same, 211 to 226 µs an order in the two runs that the host left alone. One run held 10,000, and none held 12,500.
  Settling went first: its p99 was 2.5 s in both clusters while the nodes used only 1.9 cores. The two clusters failed alike in each run, so the cause was probably the shared disk or the simulators, and not these changes. It was not traced.

## What a tick must do

We meant to halve a tick's cost, and first counted its work with `strace` on one of three nodes, at 2,400 orders a second. The counts are approximate, since tracing slows a node.

| For each tick | Measured | The least for this design |
|---|---|---|
| Writes to sockets | 6.5 | 7: an append and an acknowledgement to each peer, two providers and one storefront. Some share a packet |
| Reads of sockets | 5 | 5 or 6 |
| Waits for input | 5 | 4 or 5: the tick, the peers' appends, the sync, and an acknowledgement |
| Hand-offs between threads | 2 | 2, unless the loop waits for its own disk |
| Syncs | 1 | 1 |

**So a tick is already near the least that its design allows, and was not halved.** In a profile of that node, waking and sockets took about a sixth of its CPU, the sync thread a tenth, and Raft's messages a fourteenth.
Halving needs fewer ticks or fewer exchanges in each. Ticks of 20 ms save 17%, and cost 13 ms of p99 or more. Sending to the third replica only in every eighth tick had saved nothing.

Timers that are no part of a tick took a further 8% of a lone node's loop at 1,300 orders a second: the pulse 4.8 µs an order, the health report 3.1, upkeep 2.0 and the sweep of requests 1.8. Each runs with cold caches, and so seldom that it is compiled late.

## Collections

An open order still holds about 24 objects, by a histogram under load. A pause at 2,500 orders a second on one node took 13 ms, of which 9 went to copying. An order leaves about 38 KB of garbage.
**Neither was halved, and pauses are not under 10 ms.** Each call in flight still has a task, an attempt, a permit, a call, a request and three callbacks. Each of its order's byte strings is two or three objects.
The garbage is spread thin: 12 KB of arrays, 1 KB each for copies of an order's state and for transactions, and 6 KB for the messages between the API and intake.

## The compiler

[Lone nodes side by side](../experiments/side-by-side/README.md) had their compilers on other cores. These are µs an order on the loop, in spans of 10 s.

| Setting | With it | Without | |
|---|---|---|---|
| The JVM's own inlining limits, after 110 s | 180.8, 176.5, 174.1, 180.3 | 190.3, 185.4, 185.5, 188.8 | 5% less |
| Thresholds for the optimizing compiler at a fifth, from 40 to 80 s | 167.2, 158.3, 164.2, 149.7 | 186.6, 166.9, 172.1, 157.7 | 5% to 10% less, and 1% to 2% from 90 s on |
| No limit on traps, and prefetches that bypass the caches | 161.2, 166.2, 168.0, 159.6 | 164.2, 167.9, 166.1, 162.3 | Within the noise |

Code that runs once a tick needs about a minute to reach the usual thresholds, however idle the compiler is. Neither gain is on by default. In the first failed climb the two together had the compilers take 1.3 cores after 40 s, against 0.5.
They have not been tried with the JVM's ahead-of-time cache, under which the optimizing compiler gives way to the loop.

## Against release 0.5.0

`bench/cost --warm 42 --window 12 --compiler-cores 3-31 --node-options=-XX:CICompilerCount=3` ran c145361c and d2e8a168 in turn, one cluster at a time, with the later commit's load and no ahead-of-time cache.
The first pair was verified, and passed. The other two went on with `--step 9 --climb 10000,12500,15000,17500`, and were not verified. Release 0.5.0's second run outlasted our limit of 140 s, and gave no figures.

| | c145361c | d2e8a168 |
|---|---|---|
| CPU an order at 6,250, in µs | 222.0, none, 215.0 | 238.0, 218.3, 202.6 |
| Of which on the loops | 153.2, none, 153.1 | 169.2, 164.2, 147.0 |
| Of which in the compilers | 41.3, none, 42.1 | 49.9, 34.7, 35.8 |
| Accept p99 at 6,250, in ms | 26.1, none, 22.8 | 26.1, 23.8, 22.1 |
| Accept p99 at 10,000 | 23.0 | 29.8, 30.7 |
| At 12,500 | 41.0 | 148.5, 46.3 |
| At 15,000 | 71.7 | 93.2, 67.6 |
| At 17,500 | 70.1 | 169.0, 141.3 |
| The nodes' cores at 15,000 | 2.07 | 2.36, 2.41 |
| Median pause at 15,000, in ms | 18 | 29, 19 |

So at 6,250 the two cost the same within the noise, though the later one has the dispatch. **At higher rates the later one is worse.** It takes about a sixth more CPU, and held 10,000 and 12,500 where the control held 12,500.
The fifth call and ticks that stay short would both add to that, and these runs can't tell them apart. **No run of this tree has shown that the shorter ticks or the time slices gain anything.**
Every order was accepted, and the simulators' busiest thread took at most 0.57 of a core. The nodes were not yet warm, and the steps were 7 s of measurement and no whole minute, so the microseconds are not comparable with [those of longer runs](cost-of-the-fixes.md).

On lone nodes side by side at 870 orders a second, the loop took 163 to 166 µs an order for release 0.5.0, 176 to 181 for 9d097223, and 185 to 190 for 35ea302f. At 1,920 a second the last two were equal.

## Where to go on

1. Climb by whole minutes on warm nodes, one cluster at a time, with the old rule for ticks beside the new one. Take the new one back if it gains nothing.
2. Try full inlining and lower thresholds with the cache, on cold nodes too.
3. Give a slot one array for its key, basket and token, and merge the three callbacks of a call. That would remove about a third of an open order's objects.
4. Not timed at all: `plain` against PostgreSQL and Kafka, `flash` with TLS, a backup and an archive together, and the other things that users call.
