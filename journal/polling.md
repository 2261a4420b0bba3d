# Polling, and what else was tried on the loop

## The problem

With open orders in slots, an order still cost the loop 180 µs at 6,250 a second, and only about 80 for each further order at 23,000. The profile was flat, and its largest
leaves were first touches of objects. A node woke about a thousand times a second, and ran the same long paths each time for twenty requests or answers.

Three quick runs looked for the cause. Each is one run of three pinned nodes, beside a control on a shared machine, in µs of the loop's time.

| Guess | Trial | Result | Control |
|---|---|---|---|
| An idle core loses its caches | A process of idle priority spins on each node's core | 143 | 173 |
| 37 KB of allocation an order sweeps the caches | A young generation of 8 MiB | 175 | 179 |
| Shallow inlining leaves calls and objects | The JVM's own limits | 170, with twice the compiler's time | 179 |

So allocation was not the cause, although it had been our first guess, and waking was a part of it. The serial collector, tried for its cheaper barriers, paused for 19 to 38 ms
where G1 took 12 to 19.

## Polling

Nothing that a shopper or a provider sends has any effect before the next tick. So a connection that wakes the loop twice in a period is taken out of the selector and read at the
start of each tick, until a poll finds nothing. Peers still wake the loop, since their acknowledgements end a commit.

Runs of one build differ by 10% here, which hid every gain. So the settings were switched every 8 s within one warm run, three times round, with nothing else on the machine.

| Tick | Clients | Providers | Loop, µs an order | Accept median | The median second's accept p99 |
|---|---|---|---|---|---|
| 12 ms | Wake | Wake | 186, 178, 179 | 14 ms | 36 to 39 ms |
| 12 ms | Wake | Every second tick | 162, 168, 162 | 14 | 36 to 45 |
| 12 ms | Every tick | Every tick | 167, 164, 165 | 14 | 37 to 38 |
| **12 ms** | **Every tick** | **Every second tick** | 158, 158, 161 | 14 | 38 to 41 |
| 18 ms | Every tick | Every tick | 145, 147, 146 | 18 | 51 to 53 |
| 18 ms | Every tick | Every second tick | 134, 144, 136 | 18 | 54 |

The load's seconds ran one setting late against the switches, and the latencies are matched to their settings by the median, which tells the two ticks apart.
Polling saves 12% of the loop's time. Reading providers less often adds about 30 ms to the p99 of settling, whose limit is 250. A tick of 18 ms would save 13% more, but a
forwarded request waits for two ticks, and then misses the limit of 50 ms even on an idle node.

**On slow separate machines none of this showed.** Two sets of three nodes were switched likewise. Their slowest nodes had 6% to 10% idle with or without polling, and 17% to 19% with
a tick of 24 ms. The accept p99 stayed between 60 and 300 ms at every setting. Between two such machines, 200 messages a second took 10% to 29% of the sender's core whether they
had 500 bytes or 60,000. That ended a plan to shrink and compress the log's entries.

## Syncing off the loop

The loop waits for its disk for about a tenth of the time, and a slow sync stalls every request. [The patch](../experiments/sync-thread/README.md) syncs on another thread, and
lets a leader's entries leave before its own sync. One run each, side by side on a shared machine and disk:

| | µs an order at 6,250/s, without the compiler | The median and the worst second's accept p99 | The same at 12,500/s |
|---|---|---|---|
| **On the loop** | 178 | 39, 69 ms | 114, 279 |
| On a thread | 185 | 37, 52 | 62, 126 |

It shortens the tail where CPU is to spare. On separate machines the new thread took 3% to 5% of the core, the loop's share did not fall, and the p99 did not either. Each sync also
costs a slow loop one more turn, so seven tests of elections missed their limits, one by a factor of two. It was left out because CPU limits the sale. It is the way to keep a slow
disk off a commit's path, once those elections are dealt with.

Sending each entry at once to only one follower would halve the packets between peers. It was not built, since forwarded requests need those packets anyway, and every pause of that
one follower would reach the shoppers.

## Refusing later

A node refused orders once its loop had been 50 ms late for a second, and told them to come back in 1 to 3 s. A larger batch is cheaper for each order, so most such spells end by
themselves, and the refusals only turned waits of 200 ms into waits of seconds. The reserve is now three seconds' work. `Retry-After` also grew with the length of a spell even when nine
orders in ten were taken, and now grows only while most are refused. [The stress](memory-budget.md#the-stress) has the runs.
