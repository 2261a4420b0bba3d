# What was added since release 0.5.0, and what it costs the loop

## The problem

On twelve one-core machines the loop took about 200 µs an order, where release 0.5.0 took 160. One more call to a provider could not explain a quarter.

## The method

Both builds ran [side by side](../experiments/side-by-side/README.md) on one core of a busy AMD EPYC guest, with their data in memory and their compilers on other cores. The driver was extended to clusters of three nodes.
Two clusters of one build then differ by under 1%, once they are warm. The driver's traffic is narrower than `flash`, and it does not run `verify`. Each comparison below is one run, read in windows of ten seconds, unless it says otherwise.

## The answer

| Cause | The loop, against 0.5.0's |
|---|---|
| The code that was added | 1.09 to 1.12 on a leader, and 1.04 to 1.13 on a node that leads nothing |
| That, and code compiled from the profiles in the JVM's cache | 1.14 to 1.17 |
| [The compiler's thresholds](a-cold-core.md#the-compiler) as the fleets had them, which the cache multiplied | About 9% more |

Multiplied, these come to about 1.25. That fits the fleets, but no fleet was profiled.
The later builds in this entry all ran with `CompileThresholdScaling=0.1`. The launcher has since dropped it, because it slows a node that starts under load, and these runs were not repeated.

## The code

Neither build had the cache, and both had the compiler's thresholds at a tenth. A profile of 20 s divides each loop's measured time. Differences under about 0.5 are within its noise, and a cache miss counts for whichever code meets it first.
The first four columns are of e54b6568, with one shard at 1,700 orders a second. The last two are of e1d504f8, where three nodes share a core and six shards, each takes 220 orders a second, and two thirds of the requests are forwarded.
Ticks are most of the cost there. It is given in milliseconds a second for one node.

| | Leader, 0.5.0, µs an order | Later | Follower, 0.5.0, µs an order | Later | Quiet node, 0.5.0, ms a second | Later |
|---|---|---|---|---|---|---|
| Sending calls: a fifth call, and batches | 9.3 | 10.7 | | | 7.1 | 9.4 |
| Reading their answers | 6.1 | 6.7 | | 0.2 | 4.2 | 4.7 |
| The engine's work on verdicts and events | 5.9 | 7.2 | | | 3.5 | 3.7 |
| Intake's handlers: the dispatch and the state machine | 1.4 | 2.5 | | | 1.5 | 1.6 |
| The steps' handlers | 3.9 | 4.2 | | | 3.6 | 3.7 |
| Writing slots and rows | 6.3 | 7.6 | | | 5.1 | 4.8 |
| Health: counting each call, and the calls' ages | | 1.8 | | | | 1.8 |
| Health: the report of each second | | 1.0 | | 0.8 | | 2.5 |
| Waits and amendments: looking for them | | 0.6 | | | | 0.4 |
| Leases | | 0.4 | | 0.2 | | 0.5 |
| Claims: their idle timer | | 0.2 | | | | 0.5 |
| Sealing, and the time of day | | 0.2 | | | | 0.4 |
| Traces, which were off | | 0.0 | | | | 0.0 |
| Balancing leaders, with the load evener | 0.3 | 0.1 | 0.2 | 0.2 | 0.4 | 0.8 |
| Requests, with their metrics | 39.7 | 40.3 | | | 43.9 | 48.6 |
| Raft and its messages | 8.5 | 7.6 | 7.0 | 6.3 | 25.5 | 26.4 |
| Pulses and other upkeep | 1.6 | 1.9 | 1.1 | 1.0 | 4.2 | 4.0 |
| The kernel | 14.9 | 15.3 | 5.4 | 6.4 | 20.4 | 21.0 |
| The rest | 11.8 | 12.0 | 6.7 | 7.5 | 20.5 | 21.6 |
| **All** | **110** | **120** | **20** | **23** | **140** | **157** |

The first six rows rose by 6 µs, or 18%, for a quarter more calls. So the dispatch is over half of the difference, and batches and the state machine can't be told apart from it. Health is a quarter.
An order's garbage rose from 28.5 to 33.2 KB: 0.8 for batches, net of the requests that they replace, about 1 for the larger messages of requests, replies and orders, and most of the rest for the fifth call.

**The dispatch has no commit and no row of its own.** Its call joins the entry that holds the capture's verdict, its answer joins the one that writes the finished order, and its two events are never stored.
Without those events it would cost about 1.5 µs less, by this profile. Payment's verdict would then have to start shipping's call, and intake would no longer be the one place that knows what is owed. That was not built.

## An idle timer read the disk

The claims' timer shares its table with a shard's totals, which every checkpoint writes. So ten times a second its empty scan read a block from each of the shard's files, on the loop.
A leader now remembers a table or section that it has found empty, as it already did for the front of a queue. Two lists that each upkeep built, and the empty seconds of the health report's histograms, went with that.

With three or four files in a shard, a loop made 591 reads a second where it had made 639. Its CPU was 0.99 to 1.01 of the control's in ten windows, and 0.995 on average, which is within the noise. The reads grew with the number of files, of which a sale leaves more.

## The cache's profiles make slower code

Lone nodes, once warm. A node with neither a cache nor a rehearsal is 1. It compiles for exactly this driver's traffic, so a real sale would flatter it less.

| The node | Its loop | Runs |
|---|---|---|
| No cache, and the full rehearsal | 1.05 | 1 |
| The cache, and no rehearsal | 1.06 to 1.09 | 3 |
| The same, with declines and repeated keys in the traffic | 1.04 to 1.06 | 1 |
| The cache and its short rehearsals, as a release runs | 1.08 | 1 |
| The cache's classes without its profiles (`-XX:-AOTReplayTraining`), and no rehearsal | 1.00 | 1 |
| That, with the short rehearsals | 1.03 to 1.04 | 1 |
| A cache that was recorded on one node of three under this driver | 1.02 to 1.04 | 1 |

So any rehearsal leaves slower code than real traffic does, and the cache keeps that for good. On a core of its own, with its compilers and a process that took a third of it, a node with the cache was 7% dearer than one without over two minutes at 2,100 orders a second.
Those were two different cores, and single windows ranged from 0.99 to 1.16. It was ready after 11 s, and the other after 49. **The cache stays,** since an outage that is 38 s shorter is worth more than 3% to 7% of the loop.

Two more such runs, with the cores swapped between them, compared the cache with and without its profiles on nodes that founded a cluster and then stood idle for 35 s. Without them the loop cost 0.96 and 0.97 times as much over 80 s,
and the optimizing compiler took 28 s where it took 35 to 37. The node was ready as soon. A restart straight into a sale, which is what the profiles are for, was not timed.

While the optimizing compiler got little CPU, nodes with the cache stayed 1.3 to 1.9 times as dear for a minute or more after the others were warm. Their compiler has a lower priority, and it had 6 to 11 s more to do. At equal priority they were still 1.3 times as dear for 20 s.

| What did not help | The loop, against the usual cache's |
|---|---|
| Profiles that are collected 10 or 80 times as long | The same |
| Training without TLS, or also without the outage and the overload | 1% to 2% less |
| The JVM's own `PerMethodTrapLimit` | 1% less |
| `TypeProfileMajorReceiverPercent=40` | Under 1% less |
| `InlineSmallCode=2500` | The same, for 13 s more of the compiler |

## Wrong guesses

- **Huge pages for the JVM's metadata and for native buffers.** Calls through interfaces are 3% to 4% of the loop, and only the heap and the code have huge pages. Collapsing a running node's other memory into them gained about 1%.
- **Look-ups of dead rows.** In these healthy runs they were 1 of a checkpoint's 217 samples, and writes were 136. All checkpoints together took under 1% of what the loops did. The runs were too short for a merge, and no calls queued.

## What is left

- A cache that is recorded on a node of its own, with the shoppers and providers in another process, may gain 3% to 5%.
- Health still costs 2.8 µs an order.
- On a quiet node MicroRaft's handlers take 4% of the loop, and parsing its messages 2%. Only a codec written by hand would make the second smaller.
- Merges were not profiled.
