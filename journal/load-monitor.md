# One measure of a node's load

## The problem

Six places each judged whether the loop was busy, with thresholds from 15 ms to 1 s. Most timed how late a timer ran, which says nothing until a node is nearly full.
So a backlog drained near its floor of 1,000 calls a second on a node at 40% CPU, whose ticks alone made timers late. At 50 ms of lateness a node fell from taking every order to taking 300 a second.

## What to measure

| Option | Sees | Misses |
|---|---|---|
| A timer's lateness | Every cause of waiting | How much room is left |
| The thread's CPU time | Room on a core of its own | A stolen or shared core, collections and blocking reads |
| The kernel's `schedstat` and steal counters | A shared core | Collections and blocking reads, and every system but Linux |
| **The time that the loop sleeps** | All of these | A late wake-up by a packet. A late wake-up by a timer is seen |

Only the first and the last were built. `SleepTimer` wraps Netty's wait for sockets, and `LoadMonitor` sums up ten times a second. The simulated loop feeds the same class.

## Headroom

Each kind of work may grow by the factor `(its share − queue / 750 ms) / busy share`. The shares are the order of priority: 1.03 for new orders, 0.72 for the backlog, 0.68 for scrubbing and 0.55 for [timeouts](waits.md#a-million-timeouts-in-one-second). The last two [were a tenth higher](draining-beside-a-sale.md) at first. Answers are never held back.
`Admission` takes its recent rate times that factor, and `CatchUp` moves its rate a quarter of the way there each second.

We tried the constants on a model first. It had ticks of 12 ms, a collection each second, and orders that cost 70% of their CPU about half a second after their acceptance. At 1.2 times its capacity:

| Time allowed to drain the queue | Share of the capacity taken | p99 of the queue |
|---|---|---|
| 250 ms | 79% | 25 ms |
| 500 ms | 83% | 29 ms |
| 1,000 ms | 87% | 36 ms |

## What counts as a queue

The first version took the loop's longest stretch without sleep, which bounds every wait. On real nodes that was far too cautious. Batches grow with the load, so a loop can be awake nearly always and still have room.
The second takes the longest turn between two looks at the sockets, or a part of the stretch if that is more.

Three nodes shared one core and were offered 8,000 `flash` orders a second. The constants changed every 20 s within one run, on a machine that other work kept busy. The figures are read from every third second.

| Share | Drain time | Part of the stretch | Settled a second | Read p99 |
|---|---|---|---|---|
| 1 | 750 ms | All | 2,100 to 2,700, in an earlier run | 90 to 150 ms |
| 1.04 | 750 ms | An eighth | 3,200 to 3,700 | 120 to 190 ms |
| 1.1 | 750 ms | A twentieth | 3,100 to 4,100 | 160 to 350 ms |
| 1.06 | 1,500 ms | An eighth | 3,200 to 4,200 | 160 to 290 ms |
| 1.2 | 750 ms | A fiftieth | 2,900 to 5,100 | 320 to 700 ms |

We took the second row, with 1.03. Release 0.3.0 had a read p99 of 3.6 s in such a run. No row reaches the goal of 50 ms: on a shared core the p99 was 70 ms or more before any order was shed.

## What failed

- **A patience of 2 s in place of the reserve of orders.** At ten times the capacity, it let in a queue of 18 s.
- **A reserve that was full whenever the loop was not saturated.** A surge raised the recent rate, and with it the reserve, before the saturation showed. The reserve now refills at a bounded rate.
- **A longer memory of the rate while a queue drains.** It was meant to speed up the recovery, and made the model oscillate.
- **A burst of 50 ms.** Within a spell of shedding, each stall turned away most of what had gathered in it. Cold nodes at 75% busy never left the spell. The burst is now 250 ms.
- **A backlog whose rate could rise by 30% a second.** It overshot, since a call's cost comes a second later.

## Returning shoppers

A node in a spell remembers the hashes of the keys that it has refused, and lets those overdraw its credit. So a crowd that does not retry can't keep a patient shopper out, as `CrowdTest` shows.
At first only the node that read the request remembered, so forwarded orders had no priority. The test hid that, since its one overloaded node simply handed the shard on.
If everybody retries and the overload lasts, returning shoppers alone exceed the capacity, and some still get no decision.

## What stays apart

`RaftClock` still times its own pulses for election timeouts, and `Pace` sets the period of ticks by the thread's CPU time.

## The share, measured again on a core each

Three nodes that settle about 21,000 `flash` orders a second were offered 34,000, and three on one shared core 11,000. The constants changed every 12 or 15 s within a run. Each figure is from 12 to 30 seconds. The load's own lag was 10 to 40 ms.

| Run | Share, drain time, part of the stretch | Settled in the median second | Read p99 in the median second, and the worst |
|---|---|---|---|
| A core each | **1.03, 750 ms, an eighth** | 21,500 | 383 and 971 ms |
| | 0.96, 1,500 ms, a quarter | 22,100 | 229 and 651 ms |
| | 0.90, the same | 21,300 | 147 and 252 ms |
| Again | **1.03, 750 ms, an eighth** | 21,600 | 246 and 1,253 ms |
| | The same, and providers' answers get one buffer in a row, not 16 | 20,800 | 604 and 1,950 ms |
| | One buffer, and a third of the stretch | 21,300 | 319 and 1,368 ms |
| | One buffer, and 0.93, 1,500 ms, a quarter | 22,700 | 190 and 799 ms |
| One core | **1.03, 750 ms, an eighth** | 5,900 | 191 and 684 ms |
| | 0.97, 1,500 ms, a quarter | 6,500 | 176 and 246 ms |
| | 0.92, the same | 4,600 | 134 and 395 ms |
| | 0.86 | 4,100 | 113 and 177 ms |
| | 0.80 | 3,400 | 85 and 128 ms |

**No share reaches the goal of 50 ms for reads.** Ticks last 20 ms at such a load, and the p99 is near 50 ms before anything is shed. On a connection of its own, `overloaded` had a median of 11 to 16 ms and a p99 of 61 to 95.
`/healthz` had 18 to 20 and 98 to 124.

With 1.03 the load swings with a period of about 11 s, which is about that of the longer `Retry-After`. Reading shoppers ahead of the providers' answers was our guess at a cure, and made it worse.

A share of 0.96 or 0.97 was no worse in rate and better in latency on both kinds of core. It is not taken yet, because `AdmissionTest` asks for 95% of its model's capacity and 0.97 gives 92.5% there. That model gains nothing from larger batches.
