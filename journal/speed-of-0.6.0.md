# The speed of release 0.6.0

## The problem

[The last try](a-cold-core.md) left an order dearer than in release 0.5.0, and 58% dearer again with TLS, a backup and an archive. Nobody had profiled those three, or timed the calls beside placing an order.
This round allowed only local changes. **It shortened the pauses with an archive, and found no gain for `flash` without one.**

## The profile

Three nodes had a core each on a shared and busy Intel Xeon guest, with their data in memory and a heap of 1 GiB. async-profiler sampled all three for 30 s, from about 80 s into the load. Release 0.5.0 was timed but not profiled again, since [an earlier entry](cost-of-the-additions.md) has that comparison.

| Per cent of the nodes' samples | `flash` at 4,500 a second | At 3,500, with TLS, a backup and an archive |
|---|---|---|
| The loops | 78 | 67 |
| Of which storefronts' requests, from the frame to the store | 16 | 14 |
| Of which verdicts | 8 | 5 |
| Of which writes to sockets | 6 | 6, with their encryption |
| Of which the sweep's gathering and releasing | | 6 |
| Of which lists' look-ups in the archive | | 2 |
| Of which health, leases, pulses and upkeep | 4 | 2 to 3 |
| The compilers | 15 | 20 |
| Checkpoints, merges, syncs and log files | 6 | 6 |
| The archive's threads, and the backup's | | 4 and 2 |

Encrypting and decrypting took about 4% of the samples in a second profile. So the three extras have no single cost: the archive is about half, and the rest is TLS, the backup, and more code to compile.
The test archives every order after 30 s, so it sweeps each shard every 10 s, where the default sweeps once a day.

Without the extras, no line of ours has 1%. The largest are first touches of memory: a slot's key and basket 0.9%, the end of a batch 0.8%, a verdict's attempt 0.8% and its callback 0.7%. Waits, claims and traces don't show.

## What was changed

| Change | Why | Its own gain |
|---|---|---|
| A sweep walks the prefix index of the rows in memory, which is now a sorted array | Any wide scan made a table keep all its keys in a tree until the next checkpoint. Each new order paid for an insertion, and left three objects for the collector | The median pause fell from 34 to 21 ms. Gathering fell from 2.9% to 2.1% of the samples, and insertions from about 1% to 0.15%. The loop's total did not move: 285 and 283 µs an order |
| A scan leaves a remembered gap only if its start has been scanned lately | Once the archive had deleted an order, each list left a gap, and each write of an order searched them | **None measured.** The first version still kept the sweep's gaps, and the search still had 0.6% of the samples. The mended one was not profiled. A test shows that lists no longer push out a queue's gap |

Each figure is one run of `bench/cost --rate 3500 --warm 70 --window 70` with the profiler attached, and the second run had both changes. Neither held the limits. The worst pause was 74 ms before and 111 ms after, when the profiler also tracked live objects.

Three other ways to end the tree were weighed and not built. Chains by the prefix's top bits would be long, since a shard has a narrow range of them. A pass over the unsorted index for each step of a sweep would cost about as much as the tree.
Dropping the tree between steps would build it again for each.

Also left alone, at 1% or less each: keeping a file's block loaded while a batch of orders is released, and passing over young orders by their keys without decoding them.

## What failed

**Five clusters side by side.** They were to compare these changes, reading requests in one batch, and the cache's profiles. Each had three cores for its nodes and three for its load, simulators and compilers, and 11 s at a third of 6,250 a second.
All 15 clusters collapsed, release 0.5.0's too, while the host withheld up to 18% of the nodes' cores. The runs say nothing of the variants, so reading requests in one batch is still untried.

**Blaming the cache's profiles.** In three runs of `bench/calls` in turn, placing an order cost 206 µs in 0.5.0, 272 now, and 217 with `-XX:-AOTReplayTraining`. I reported the profiles as the likely cause, and that was noise: the next pair gave 268 and 204.
Three lone nodes then ran at once at 1,500 `flash` orders a second, and changed cores every 10 s. It is one run, and the table has the loop's µs an order.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Release 0.5.0 | 99 | 107 | 102 | 101 | 107 | 102 |
| 385eac5e | 99 | 118 | 118 | 113 | 126 | 116 |
| That, without the cache's profiles | 104 | 116 | 121 | 118 | 128 | 113 |

So the profiles cost nothing here, and **a warm lone loop is 10% to 18% dearer than 0.5.0's**, which makes one call fewer for each order. That does not fade.

## The other calls

[The manual](../docs/performance.md#other-calls) has the table. Against 0.5.0 the widest gaps are a bulk replay's CPU, at 1.2 to 1.5 times, and an export's, at 1.1 to 1.6. A replayed order now has the dispatch too.
Among the new calls, amending all of 1,000 lines is the dearest, at five times a plain pass and over twice the placing of that order. None of these was profiled or changed.

Refunds, cancellations and passes all ran at 1,800 to 1,950 a second in both builds. That is 64 callers who each wait for about three ticks, and no limit of the nodes.

## Against release 0.5.0

Three clusters ran side by side on one disk of an AMD EPYC guest with 32 cores, and changed cores between the runs. Each had three for its nodes, and seven for its load and simulators, which were also its `--compiler-cores`.
The command was `bench/cost --warm 76 --window 60 --step 62 --verify --climb 10000,12500,15000`, with the later commit's load and `verify` as `--tools`. Commit 8b14e297 had its cache.
The cluster with the extras climbed to 8,500 and 10,000, and added `-- --tls --backup=B --archive=A --archive-after=30s`, with both folders in memory. `verify` passed for all nine.

| Run | Build | Orders a second | Held | µs an order | Loops | Compilers | Files | Accept, median and p99, in ms | Read p99 | Settling p99 | Pauses, median and worst | KiB of garbage | Idle, % | Withheld, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 6,250 | No | 213 | 177 | 13 | 11 | 13, 138 | 145 | 459 | 11, 37 | 39 | 45 | 6 |
|  |  | 10,000 | No | 181 | 144 | 7 | 20 | 16, 46 | 52 | 803 | 15, 25 | 37 | 34 | 1 |
|  |  | 12,500 | No | 173 | 143 | 7 | 16 | 22, 49 | 52 | 203 | 18, 27 | 33 | 23 | 2 |
|  |  | 15,000 | No | 149 | 130 | 2 | 12 | 23, 49 | 52 | 192 | 19, 25 | 33 | 23 | 0 |
|  | 8b14e297 | 6,250 | No | 229 | 186 | 16 | 15 | 13, 156 | 162 | 573 | 11, 58 | 41 | 44 | 6 |
|  |  | 10,000 | No | 173 | 147 | 4 | 13 | 16, 39 | 42 | 766 | 14, 23 | 37 | 37 | 1 |
|  |  | 12,500 | No | 172 | 146 | 9 | 10 | 24, 58 | 62 | 352 | 17, 27 | 37 | 24 | 2 |
|  |  | 15,000 | No | 180 | 138 | 12 | 25 | 34, 89 | 95 | 299 | 20, 28 | 44 | 9 | 0 |
|  | With the extras | 6,250 | No | 339 | 232 | 32 | 37 | 20, 54 | 54 | 192 | 23, 33 | 73 | 27 | 0 |
|  |  | 8,500 | No | 264 | 189 | 16 | 24 | 27, 169 | 163 | 500 | 26, 40 | 60 | 22 | 1 |
|  |  | 10,000 | No | 256 | 188 | 8 | 25 | 36, 175 | 178 | 430 | 29, 42 | 61 | 12 | 1 |
| 2 | 0.5.0 | 6,250 | Yes | 175 | 150 | 9 | 6 | 12, 21 | 21 | 119 | 9, 13 | 32 | 59 | 0 |
|  |  | 10,000 | Yes | 160 | 140 | 5 | 7 | 14, 33 | 34 | 171 | 16, 19 | 33 | 41 | 1 |
|  |  | 12,500 | No | 171 | 142 | 9 | 13 | 22, 51 | 54 | 203 | 19, 27 | 35 | 23 | 2 |
|  |  | 15,000 | Yes | 139 | 124 | 2 | 8 | 22, 44 | 47 | 189 | 18, 27 | 35 | 28 | 0 |
|  | 8b14e297 | 6,250 | Yes | 186 | 157 | 13 | 6 | 12, 21 | 21 | 122 | 10, 13 | 36 | 57 | 0 |
|  |  | 10,000 | Yes | 165 | 144 | 4 | 8 | 15, 34 | 35 | 188 | 15, 20 | 37 | 40 | 1 |
|  |  | 12,500 | No | 174 | 146 | 10 | 10 | 24, 114 | 123 | 418 | 18, 37 | 38 | 22 | 2 |
|  |  | 15,000 | No | 168 | 126 | 10 | 26 | 27, 120 | 99 | 424 | 18, 32 | 47 | 15 | 0 |
|  | With the extras | 6,250 | Yes | 280 | 205 | 21 | 22 | 15, 35 | 35 | 154 | 19, 25 | 68 | 38 | 0 |
|  |  | 8,500 | No | 244 | 184 | 13 | 18 | 23, 78 | 78 | 232 | 22, 34 | 61 | 27 | 1 |
|  |  | 10,000 | No | 249 | 188 | 13 | 18 | 36, 2,605 | 469 | 2,818 | 26, 47 | 59 | 14 | 2 |
| 3 | 0.5.0 | 6,250 | Yes | 167 | 144 | 9 | 5 | 12, 20 | 20 | 117 | 9, 12 | 32 | 61 | 0 |
|  |  | 10,000 | Yes | 159 | 136 | 7 | 7 | 14, 39 | 41 | 207 | 15, 26 | 33 | 42 | 1 |
|  |  | 12,500 | No | 187 | 157 | 12 | 13 | 42, 136 | 150 | 473 | 23, 31 | 35 | 10 | 10 |
|  |  | 15,000 | No | 173 | 143 | 11 | 13 | 963, 9,962 | 1,728 | 9,896 | 53, 100 | 37 | 2 | 11 |
|  | 8b14e297 | 6,250 | Yes | 174 | 148 | 10 | 6 | 12, 20 | 20 | 120 | 9, 10 | 39 | 58 | 0 |
|  |  | 10,000 | Yes | 155 | 136 | 4 | 6 | 14, 38 | 40 | 209 | 13, 19 | 37 | 42 | 1 |
|  |  | 12,500 | No | 197 | 158 | 15 | 18 | 52, 212 | 223 | 1,262 | 25, 44 | 39 | 9 | 8 |
|  |  | 15,000 | No | 182 | 134 | 18 | 24 | 3,719, 17,826 | 16,646 | 15,073 | 81, 126 | 49 | 1 | 8 |
|  | With the extras | 6,250 | Yes | 263 | 194 | 18 | 20 | 14, 30 | 31 | 145 | 18, 20 | 68 | 42 | 0 |
|  |  | 8,500 | No | 238 | 180 | 14 | 17 | 21, 97 | 97 | 297 | 21, 34 | 61 | 29 | 1 |
|  |  | 10,000 | No | 251 | 196 | 12 | 17 | 73, 367 | 364 | 922 | 30, 53 | 55 | 7 | 9 |

In the third run's last step the load was ended for overload. By then 8b14e297 had not accepted 159,031 orders, and 0.5.0 33,076. Every other order of every run was accepted.

**The goals are missed, and so is the lesser one of being no slower than 0.5.0.** An order costs 4% to 8% more at 6,250. From 10,000 to 12,500 the loops cost within 3% of the control's, but the p99 was worse at 12,500 and 15,000 in every run.
At 15,000 the files take 24 to 26 µs against 8 to 13, and an order leaves 44 to 49 KiB against 33 to 37. That fits calls joining the stored queue, but we did not count them.
The last entry's one run had held 12,500, and none of these did. The control missed it three times too, twice by a few milliseconds.

The extras add 48% to 51%, where the last entry had 58%, and their median pause at 6,250 is 18 to 23 ms, where it was 29. That was another guest and a shorter warming, so it is no measure of the changes above.

[The manual](../docs/performance.md#cpu-compared-with-postgresql-and-kafka) has the runs against PostgreSQL and Kafka, and against the first version. Those four systems ran at once on separate cores.
Larkspur's highest `plain` rate used only 2.2 to 2.4 cores, so it is not a limit of CPU. The tool raises the rate by 3% a second, and a stall or the compilers may end its climb early. Neither that nor 0.5.0 was profiled under it.
The manual's earlier pair with the first version was one run of d2e8a168, at 296 µs against 610, and a p99 of 27 ms against 135.

## What stands in the way of 30,000 a second

Three cores have 100 µs for each of 30,000 orders. The limits have held only with over a quarter of the cores idle, so an order may cost about 70. It costs 155 to 173 at 10,000, and the best that either release has shown is 139.

1. **The loop must fall from about 130 µs to 55, and its profile is flat.** Each step of an order finds its objects cold, since 37 KiB of garbage for each order pass through the caches in between. Local changes have stopped paying. It would take requests, replies and calls that are no objects of their own, which is a new design.
2. **The cliff comes first.** From 12,500 on, this release's tail and files grow sooner than 0.5.0's. Count the calls that queue at 15,000, and find what makes the gate queue them. That is the cheapest next step, and could win back the control's 15,000.
3. **Ticks and pauses use up the limit.** At 15,000 a tick is up to 16 ms and a pause 18 ms, and a request that meets both is near its 50 ms. Pauses grow with the open orders, so twice the rate needs half the objects for each.
4. **The extras cost about 90 µs,** more than the whole budget, if orders are archived as fast as they come. A sweep reads each order twice on the loop, and writes a note and a delete for it.
5. **The machine.** When the host withheld a tenth of the cores, both releases collapsed at 15,000.
