# When to tick

This is the rule of release 0.1.0. [fewer-packets.md](fewer-packets.md) says how it changed once the loop was cheaper.

## The problem

Three one-core machines carried 3,000 orders/s with an accept p99 of 537 ms, and three local nodes had a median of 14 ms against
a target of 5. Everything waited for the next tick, at most 4 ms after the last. So a commit waited three times: to be sealed, for
the follower's sync, and for the answer's flush. Longer ticks would have saved packets, but at three times the delay.

## What was built

- **Only sealing waits.** An acknowledgement, and the answers that it releases, come once for each sealed batch whenever they
  leave. So a message from a peer hurries the sync and the flush. The price is up to three syncs in a period instead of one.
- Followers apply after the flush. They used to apply between the sync and the flush, which held up the acknowledgement.
- **The period follows the loop's share of a core**, as its square: 3 ms at 25%, and 12 ms from 50% on.

## Fixed against adaptive

`flash` at 3,000/s on three local nodes of one core each, with 24 shards. The same warm JVMs changed period every 15 s, in two
rounds. The machine was shared and busy, so CPU differs more between rounds than between neighbouring rows.

| Period | A node's writes a second | The loop's share, mean of three | Accept median, ms | Settling median, ms |
|---|---|---|---|---|
| 0 | 4,100 to 6,100 | 55%, 54% | 8.3, 5.2 | 32, 26 |
| 3 ms | 3,000 | 44%, 52% | 6.2, 6.1 | 30, 30 |
| 6 ms | 1,750 | 47%, 56% | 9.3, 11.4 | 40, 45 |
| 12 ms | 990 | 34%, 30% | 14.7, 13.0 | 56, 52 |
| Adaptive | 1,200 to 1,800 | 38%, 43% | 8.7, 14.3 | 39, 51 |

On `plain` at 6,250/s, one run each: 3 ms took 55% and fell behind (p99 379 ms), 12 ms took 34% with a median of 14 ms, and
adaptive took 34% with a median of 7 ms.

Adaptive stays: no fixed period is both quick on a quiet node and cheap on a full one. Its price is that a lightly loaded node
spends a third of its core on short ticks, so CPU for each order means little at low rates. **No period gave a median under
5 ms** on that machine, where the load's own hold was 1.2 to 2.7 ms of it. [experiments/ticks](../experiments/ticks/README.md)
has the fixed tick.

An idle node used 2.1% to 2.7% of a core. Probing its lag ten times a second instead of fifty, while it has none, left 1.1% to 1.5%.

## On separate one-core machines

Three AMD EPYC guests joined by tunnels that use the same core, six shards, warm, runs of 18 to 36 s, not verified.

| Orders a second | Accept median | Accept p99 | Whole machine busy |
|---|---|---|---|
| 1,500 | 14 ms | 56 ms | 60% to 74% |
| 2,100 | 16 ms | 71 ms | 58% to 74% |
| 3,000, four runs | 21 to 30 ms | 75, 147, 160 and 490 ms | 60% to 83% |
| 5,000 | 717 ms | Overloaded | 79% to 91% |

The 50 ms limit is still missed. What takes the time:

- The optimizing compiler took 7% to 30% of a core in the second minute. See [jvm-on-one-core.md](jvm-on-one-core.md).
- At 1,000 orders/s a node moves 2,100 packets and 15 MB a second, and the machine is 20 to 25 points busier than the process.
  With simulators that flushed every 2 ms and not 5, about 300 more packets came in.
- Above about 75% the host took a further 5% to 12% as steal time.
- The loop slept 7% to 10% of its time in syncs, and 2% to 9% inside the log's writes.
- Sampled every 4 ms for 24 s, no loop stood still for over 34 ms. So the tail is a queue near saturation, not one long stall.

## Twelve machines, slow and fast

The same warm JVMs changed setting every 15 to 30 s, under `flash`. The p99 is the median of each second's. None of these runs was verified.
[The two kinds of guest](sale-runs.md#the-machines-changed) differ about threefold.

| Guests, orders/s | Ticks | Accept median, ms | Accept p99, ms | Machine idle | Syncs a second |
|---|---|---|---|---|---|
| Slow, 6,250 | Adaptive | 19 to 20 | 72 to 73 | 20% | 290 |
| | 8 ms, two variants | | 79 to 81 | | |
| | 12 ms | 19 to 22 | 55 and 81 | 27% to 30% | 211 |
| | 18 ms | 23 | 48 | 38% | 160 |
| | 12 ms, pulled forward by a peer's message | 18 | 50 | 30% | 223 |
| | 12 ms, and only one follower hurries | 21 to 22 | 60 to 69 | 31% to 32% | 156 |
| | 16 ms, and only one follower hurries | 23 | 56 | 38% | 124 |
| | 12 ms, and no follower hurries | 26 | 73 | 36% | 83 |
| Fast, 25,000 | Adaptive, about 5 ms | 8 to 11 | 27 to 30, and 212 in a bad 10 s | 22% to 41% | |
| | 8 ms | 11 | 29 to 34 | 17% to 39%, during a merge | |
| | 12 ms | 14 to 15 | 35 to 42 | 22% to 51% | |
| | 16 ms | 17 to 18 | 36 to 40, and 196 in a bad 10 s | 31% to 56% | |

Lazy followers save syncs and gain nothing. On slow guests a longer period helps, because the tunnel's work for our packets is not
in the loop's share, so adaptive ticks stay too short there. On fast ones it only adds its own length. Steeper rules were then tried on 192 middling guests at
324,000 orders/s, for 30 s each. A third of those nodes were nearly full.

| Longest period, from a share of; power | Accept median, ms | Accept p99, ms | Machine idle: median; tenth percentile |
|---|---|---|---|
| 16 ms, 42%; cube | 22 to 24 | 236 to 670, still warming | 22%; 5% |
| **12 ms, 50%; square** | 19 to 20 | 182 to 228 | 18%; 8% |
| 20 ms, 42%; cube | 24 to 26 | 194 to 280 | 25%; 10% |
| 20 ms, 35%; cube | 27 to 28 | 218 to 249 | 26%; 12% |

They freed a few points and helped no p99, so the rule was left as it is.

## Wrong guesses, and what was not built

- That short ticks always answer sooner. With three nodes on one slow disk, 2 ms gave a median of 18.5 ms and 12 ms gave 16.8.
- Netty's native epoll transport. NIO rounds a timer up to a millisecond, which matters little now that a commit waits once, and
  the selector's Java code was 0.6% of the profile. It would also need a fallback off Linux.
