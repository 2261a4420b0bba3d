# Choosing the tick, and what limits the highest rate

## The problem

With a fixed tick, an order at 6,250 a second cost about 120 µs plus 690 µs divided by the tick's milliseconds. So at 10 ms over a third of it went to ticks, while the p99 used under half of its limit.
The period followed only the loop's own sleep, which misses what other threads, the kernel and the host take. The targets against release 0.6.0 were 0.8 of the CPU at 6,250 a second, and 20,000 a second within the limits on three cores.

**The first rule reached 0.78 to 0.88 of the CPU. The highest rate was not raised.** Later changes have only been timed on lone nodes, or not at all.

## What the first fixes had cost

`bench/cost --compiler-cores 8-15 --warm 35 --window 15 --verify` ran at 6,250 a second on a quiet machine, with the builds in turn. Release 0.6.0 took 242, 267 and 248 µs an order, and bd57153c took 305, 224 and 244.
The compilers still had 70 to 106 µs of that, so the window was too early to tell the two apart. The new [state of an order](one-activity.md) and the charging of bytes to budgets don't show in a profile: finishing a transaction has about 1% of the loop.

## The rule

Up to 10 ms nothing has changed, so an idle node is as prompt as it was. A tick may be longer for either of two reasons.

| Reason | Period | At most |
|---|---|---|
| The core is nearly full | Long enough to leave the core idle for 2.5 ms in each, and 5 ms more times the kernel's share | 20 ms |
| The limit has room | 44 ms, less the node's own p99 for accepts, less 10 ms times the core's busy share over its idle share, and less 10 ms on more than three nodes | 24 ms, from 2,000 orders a second |

The idle share is the smaller of the loop's sleep and what `/proc/stat` shows for the cores that the node may use.

**Why the kernel counts.** If a tick costs `c`, a request waits about 1.5 periods, and a stall divided by the idle share. The best period times the idle share is then proportional to the root of `c`.
On one machine the kernel has a tenth of a core, and at a quarter idle [12 ms beat 15](one-tick-a-request.md#what-each-gained). On slow separate machines it has a quarter or more, and [18 ms beat 12](ticks.md#twelve-machines-slow-and-fast). The first rule went through those two, with 2 ms and 10.

**On fleets the first rule was too long.** Eighteen one-core machines at 25,000 a second were 41% idle, and yet the load saw a p99 of 37 to 57 ms, while most nodes counted under 0.5% of their accepts over 50.
The p99 there belongs to forwarded requests, which often wait for a tick on two nodes. Their packets, about one for each, don't get fewer with longer ticks: the kernel took 17% of a core, and 18% on twelve machines with half as many orders again.
So the kernel's term was halved, and a larger cluster keeps 10 ms back. The ticks' lengths were not recorded there, and no fleet had run the present rule when this was written.

**Why stalls count.** The first rule allowed 35 ms less the node's p99, up to 20 ms. At 12,500 a second it chose 13 to 15 ms, and its median second had a p99 of 41 and 42 ms where release 0.6.0 had 32 and 37.
A node times a request only from when it reads it, so it never sees those that lay in a socket during a collection.

**The price.** In a sale with time to spare the median accept takes 20 ms or more, where it took 12. Callers who each wait for an answer, and together place over 800 orders a second on a node, get fewer through. That was not timed. Readers alone keep 10 ms.

## Where the time goes

Three clusters ran side by side on one disk of a quiet AMD EPYC guest with 32 cores, with their caches, and changed cores between the runs. The new build was b0487d23, which has the first rule.
The command was `bench/cost --warm 60 --window 14 --step 18 --climb 12500,15000,17500,20000`, with the load's cores as `--compiler-cores`, through [a script](../experiments/choosing-the-tick/README.md). **No run had `verify`, and no step lasted a minute.**

| At 6,250 a second, three runs | The limit | Release 0.6.0 | The first rule |
|---|---|---|---|
| µs an order | 26 | 239, 197, 199 | 186, 173, 169 |
| On the loops | | 179, 155, 158 | 140, 138, 133 |
| Syncs | | 12, 10, 9 | 6, 6, 6 |
| Checkpoints, merges and log files | | 21, 8, 9 | 19, 8, 9 |
| Compilers | | 26, 23, 21 | 19, 19, 20 |
| Idle, per cent | | 46, 56, 55 | 59, 62, 61 |
| Accept median, ms | | 13, 12, 12 | 20, 20, 20 |
| Accept p99 | 50 | 25, 21, 21 | 40, 34, 33 |
| Settling p99 | 250 | 142, 121, 121 | 165, 152, 155 |

The same build with a fixed tick of 10 ms took 209 µs in the first run.

| Accept median and p99 in ms, and µs an order | Run | 12,500 | 15,000 | 17,500 | 20,000 |
|---|---|---|---|---|---|
| Release 0.6.0 | 1 | 60, 582; 189 | 29, 123; 161 | 25, 54; 131 | 43, 109; 119 |
| | 2 | **16, 37; 133** | 189, 2,982; 167 | 165, 3,097; 157 | Ended |
| | 3 | **17, 39; 138** | 26, 226; 148 | 50, 340; 144 | 803, 4,178; 137 |
| The first rule | 1 | 59, 430; 182 | 30, 122; 157 | 24, 62; 123 | 70, 200; 126 |
| | 2 | 20, 49; 133 | 125, 876; 167 | 133, 901; 157 | 33, 122; 130 |
| | 3 | 19, 63; 137 | 27, 207; 148 | 42, 178; 141 | 395, 2,048; 131 |

Only the two in bold held every limit. In each run all three clusters broke in the same step, and the loads' own p99 lag rose with them, from 6 ms to between 9 and 57. So the trigger was something that they shared, probably the disk, which also took the loads' histories. It was not traced.

A profile of one node at 3,500 a second on a busy machine, with ticks of 30 ms, divides the loop so. It is as flat as [before](speed-of-0.6.0.md#the-profile), and these changes only make the last three rows rarer or all of them a little cheaper.

| Part | Per cent of the loop |
|---|---|
| Reading and serving storefronts' requests | 23 |
| Answering them | 8 |
| Forwarded requests | 4 |
| Sending calls, and reading their answers | 12 |
| Verdicts | 11 |
| Sealing entries | 6 |
| Pulses, health, upkeep and leases | 7 |
| The rest | 14 |
| Raft's messages | 3 |
| Writes to sockets | 6 |
| Waking, and reads of peers' sockets | 6 |

## The other changes

[Lone nodes ran side by side](../experiments/side-by-side/README.md) on one core of a busy machine, at about 830 orders a second each. The figures are the loop's CPU against a control's, over nine or more windows of ten seconds. Each is one run, and two like JVMs differ by 1% or 2%.

| Change | Its own gain | Kept |
|---|---|---|
| Inlining at any depth, with the same limits of size | 0.97, for 19 s of the compiler where it took 17 | Yes |
| Prefetches for new objects 512 bytes ahead, of three lines or six for an array | 0.97, and 0.97 in a second run | Yes |
| That, and prefetching for a write | 0.95. It was measured only on AMD | Yes |
| No marking cycle for the growth of code or classes | One node in a profile of four minutes had had pauses of 35 and 70 ms and 225 ms of marking. The nodes of the climbs had none, in either build | Yes |
| Providers' answers are read in every period while requests are many | Not timed. At 17,500 settling had a p99 of 225 and 253 ms, and reading in every second period [costs 30](polling.md#polling) | Yes |
| The distance alone, or twice as many lines | 0.99 and 0.98 | No |
| Prefetches in batches (`AllocatePrefetchStyle=2`) | 1.07 | No |
| No unrolling, and no safepoints in counted loops | 0.99 | No |
| Inlining at any depth, of smaller methods only | 1.02 | No |
| The JVM's own limits for inlining | 0.98, for 47 s of the compiler. In one climb it had 0.92 at 12,500, and then collapsed worst | No |
| The parallel collector | 0.97. In one climb it had 0.90 at 12,500 and held, with pauses no shorter, and one of 331 ms in overload | No |

Without the prefetches and without a cache, a lone node of a2bab638 took 0.93 of release 0.6.0's loop, at 830 and at 2,000 orders a second.

The present rule had one run of `bench/cost --rate 2200 --shards 1 --warm 130 --window 30 --verify` on a busy machine, in which one leader takes a sale's share. Its window held, with an accept median of 18 ms and a p99 of 34, and `verify` passed.
Before the window those cold nodes, with no cache and with two cores for the load and simulators, left 49,500 orders unplaced. The build before these changes had started as badly there. A restart into a sale was not timed with the deeper inlining.

Longer ticks uncovered [a fault in the gate's pacing](bugs/long-ticks-lost-a-throttled-rate.md).

## What failed

- **The first climb.** Its figures were lost to a mistake in the script that printed them, which had not been rehearsed.
- **Less garbage by inlining.** I expected the compiler to remove protobuf's builders. A lone node allocated the same within 2% under all four settings.
- **Less garbage by hand.** No site has over 4%, and those that are easy to remove add up to about 6%. It was not done.
- **A larger young generation** was not built. With a least size G1 eats into its reserve once the old rows take 300 MiB, and would then fail to evacuate in an overload.

## What stands in the way of 20,000 a second

1. **Collections.** At 17,500 warm nodes had a quarter of their cores idle, and a p99 of 54 to 62 ms. Each pauses for 18 ms every 4 s, and needs about three times as long to catch up. That is about 2% of its time, so the p99 is in it.
   A pause copies some 22 objects for each open order. Either those or the 35 KB of garbage must halve.
2. **A median of two ticks.** At that rate a request waits for its leader's tick and then for a follower's, since they share a sync. With the load's own lag it takes 24 ms.
3. **The CPU.** At 20,000 an order costs 119 µs at best, which leaves 14% idle.
4. **One stall feeds itself.** In the steps that collapsed, a cluster queued 30,000 to 100,000 calls. Over four in five of the gate's refusals were for a silence, and not for its rate or room. Pauses tripled, the compilers woke, and an order cost a third more.
