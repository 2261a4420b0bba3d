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
