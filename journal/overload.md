# Settling orders under overload

## The problem

At twice what they can take, nodes must settle 90% of their best rate and refuse the rest quickly. Starved of CPU, they had
accepted 10,000 orders/s and settled 5,500, with healthy providers.

Each figure below is one run, read from the backlog's counters over the last 13 s of a 26 s sale, on a busy 32-core guest.
Builds a few minutes apart also differ in storage, transport and the JVM's flags.

## Four causes

The relay's credit was the first suspect. It was never tested: services that share a group no longer use it.

1. **Retries.** With `Retry-After` at 1 to 3 s, a refused order came back about six times, and each try was parsed in full.
   The API now refuses before it reads the body, and asks for up to 5 to 15 s as a spell of overload goes on.
2. **All or nothing.** The loop's lag is known late, and between two spells of refusing a node took everything. `Admission`
   allows 1.3 times the recent rate until a second has passed without a refusal.
3. **The pace of catching up.** `CatchUp` let any queue grow on a late loop, so as to go on accepting. It also cut its credit
   to 512 calls, fewer than a long tick brings. It now gives way only for a queue that an outage left. Taking that out
   altogether was written first and put back, since [the outage runs](outage-runs.md) had shown why it is there.
4. **A queue of finished requests.** The first replacement for each request's timer kept refused requests behind any slow
   one. The collector took 15% in that build, and 8% in the next.

`plain`, three nodes on one core:

| | Offered | Settled a second | Tries told `overloaded` |
|---|---|---|---|
| Before | 6,000 | 5,889 | 14,454 |
| Before | 12,000 | 2,564 | 894,421 |
| With 1, 2 and 4, and `CatchUp` never giving way | 6,000 | 4,663 | 52,769 |
| | 8,000 | 4,901 | 129,412 |
| | 14,000 | 4,851 | 364,075 |

The collapse is gone, but the rate at 6,000 was lower than before. Whether that is the change or the machine was not found out.

`flash`, one node on one core, settled a second, in the order of the sales on each cluster:

| Build | Near capacity (6,000 or 6,500) | About twice that (11,000 to 13,000) |
|---|---|---|
| As above | 5,323 | then 3,846 |
| Credit is cut only after the calls have started | 5,508 | then 4,331 |
| The same, with the JVM told that it has one core | 5,822 | then 3,695 |
| `CatchUp` gives way after an outage, and other flags for the collector | 5,152 | before it, 5,469 |
| A strained node keeps its credit | 5,785 | before it 5,628, after it 5,837 |

So the last build held its rate twice, and earlier ones held 63% to 79%. In the two of those that were profiled the collector
took about 30% of the core, so its flags probably matter as much as the last step.

## What is left

- Under such overload an accept takes about 200 ms at the median, and a read 130 ms. A refusal was not timed by itself.
- Where services have groups of their own, intake doesn't hear that another service's nodes are overloaded. Only the backlog
  limit stops it.

## A node that is cut off

It held each request for 3 s, although another node led its shard after 1.3 s. Replicas now always answer the question of who
leads, and a node that has had no answer for a second says `unavailable`, and goes on saying so until one comes.

With only the link to the leader cut, the others answered and so requests were still held for 3 s. A leader that stays silent
for 2 s, while nobody names another, now counts the same. That is shown in `SagaTest`, and was not run on real processes.

## A node that is slow, and not overloaded

The outside check stopped a node for 160 ms in every 200, at 100 orders/s. It refused all orders of its shards, since its loop was
late and nothing asked whether refusing would help. On one-core machines a cold compiler or a neighbour did the same for a second
or so, and `Retry-After` made seconds of what would have been a short queue.

A late loop now takes orders from a reserve, which starts as a second's worth at its recent rate and refills at 300 a second.
A plain delay before shedding was not built: it puts no bound on what a surge brings in meanwhile. One run each:

| Three nodes, 100 orders/s, one slowed as above for 8 s | Tries told `overloaded` | Accept p99 | Longest |
|---|---|---|---|
| Before | 368 | 8,716 ms | 9,634 ms |
| With the reserve | 0 | 175 ms | 217 ms |

One node on one core then settled 5,785 `flash` orders a second of 6,500 offered, and 5,874 of 13,000. The slow node still keeps
its leaderships. The simulation's nodes have a floor of one order a second, or its overloads would refuse nothing.
