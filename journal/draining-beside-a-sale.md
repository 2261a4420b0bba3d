# Draining a backlog beside a sale

## The problem

After payment had been down for 90 s, most of the backlog was still there 150 s later. Even an idle node drained only 1,000 orders a second. The goal is a drain that lasts no longer than the outage, while accepts keep their 50 ms.

## Three causes

1. **The pace went by a timer's lateness**, which says nothing of spare CPU. It now goes by [headroom](load-monitor.md). We expected that to be enough, and it changed almost nothing.
2. **The pace counted only the 5 ms for which its timer ran.** The next timer is set in the next tick, and in those 7 ms the rate faded as if no call were waiting. So it stayed at half its floor. Its test had no ticks. With them, the model drained 485 calls a second, and now drains over 2,500.
3. **Every new order queued behind the backlog**, and so went to disk and back.

## Who goes first

| Option | Nodes busy | Drained a second | Accept p99 |
|---|---|---|---|
| Strictly from the oldest on | 64% to 78% | About 900 | 47 to 124 ms |
| **New orders pass a queue that only CPU holds back** | 50% to 57% | About 1,300 | 37 to 49 ms |

These are two spans of one run of `bench/sick-node/run.py outage`, at 6,250 orders a second on three one-core nodes, before the second cause was mended.

The price is fairness: a newcomer may get the last unit of something ahead of a shopper who ordered during the outage. The backlog keeps at least 1,000 calls a second on each node. Where the provider is the limit, the oldest still go first, since passing them would gain nothing.

## The first result

With all three mended, one run had an outage of 60 s. Its 399,000 orders were gone 71 s after payment's return, at up to 7,700 a second, and no order went undecided. The accept p99 of the median second in the 90 s after the return was 58 ms, against 41 ms before the outage.
So both goals are missed by a little. The first 25 s go to the gate's ramp and the pace's. A lower share for the backlog would trade a longer drain for shorter waits.

## Why the pace came late, and then went too far

The pace grew by a part of itself, and left out the new calls that overtake the queue, although those are most of the load. It now counts them. It also starts at what the headroom already proves: if new calls alone leave room for as many again, that many fit.
An order that has waited now reads its step's row once instead of twice, which was 2.7% of a draining node's samples.

Speed was then no longer the trouble, and the collector was. A young collection copies about 30 objects for each order in flight. It takes 9 ms with no calls, 14 to 20 ms in the sale, about 33 ms at the pace that the goal needs, and up to 86 ms with all spare CPU.
So "all the CPU that shoppers leave" and "accepts keep 50 ms" can't both hold, and we chose the shoppers.

Each row is one run at 6,250 orders/s on three one-core nodes, and adds to the row above. Other work on the node landed between them, and the machine's speed varied by a third, so no row is a clean comparison.

| Pace | Outage, drain | Accept p99 of the median second after the return | Seconds over 50 ms | Slowest accept |
|---|---|---|---|---|
| As above | 60 s, 57 s | 51 ms, but the load lagged | 38 | 729 ms |
| Starts at the proven headroom | 50 s, 51 s | 43 ms | 26 | 9.7 s |
| Aims at 72% of the loop and not 82%, and brakes at once beyond it | 60 s, 32 s | 22 ms, most seconds being after the drain. The load lagged | 15, of up to 236 ms | 303 ms |
| Goes only 1.25 times as fast as new calls while stalls pass 30 ms | 90 s, 87 s | 42 ms, but the load lagged | 32 | 218 ms |
| One burst for the node and not for each store | 90 s, 90 s | 40 ms | 25 | 198 ms |
| Rests before each collection, and goes 1.8 times as fast between. Two runs | 40 s, 44 s; 90 s, 79 s | 62 ms with a lagging load; 57 ms | 37; 71 | 224; 242 ms |
| **No rests, 1.33 times as fast, and the limit on delay below.** Ticks were 10 ms by then | 90 s, 86 s | 30 ms | 11 | 258 ms |

No order went undecided in any. In the second run, checkpoints, merges and the compiler took a quarter of the CPU beside the loop. One node handed five groups to peers that were as full, and they stood still for seconds. The brake is for that.

On twelve separate machines a drain still held requests up for over 30 ms, and set off hand-overs. So work that can wait was made to shrink at a usual delay of 25 ms, unless the loop was half idle.

## The limit on delay, removed again

Two [runs on twelve machines](sale-on-twelve-machines.md) had an outage of 90 s at 25,000 orders a second. The figures are the ranges of ten-second spans, in the first 80 s of each drain.

| | Settled a second | Accept median, ms | The median second's p99 | Stolen | Idle | The drain |
|---|---|---|---|---|---|---|
| Without the limit | 47,000 to 53,000 | 30 to 33 | 62 to 135 | 1% to 3% | 20% to 28% | 95 s |
| With it | 38,000 to 45,000 | 29 to 34 | 64 to 220 | 5% to 9% | 16% to 25% | 195 s |

The second set of machines lost more to its hosts, so not all of the longer drain is the limit's. But it bought nothing: leaders changed about as often, and accepts still took 52 ms when only 3,000 old orders a second were going through.
It is gone. The hand-overs that it was meant to prevent now have [a rule of their own](cost-of-a-hand-over.md), since a draining node's peers are as busy as it is.

I looked for a cost to remove instead, and found none that is large. In a draining node's profile, reading and starting old calls took about 5%, merges 10% and checkpoints 8%. The rest is the ordinary work of twice as many orders.
A drain as long as its outage gives each of these nodes the work of four shards, which is what fills one. **So on twelve such machines I expect no pace to meet both goals.** We keep the short drain. It takes more nodes or cheaper orders to keep 50 ms as well.

## What failed

**Resting before a collection.** The node watched its young generation, and withheld the backlog while that was over 84% full, so that few calls would be in flight. Survivors fell from 15 to about 11 MB, but pauses stayed near 30 ms, and the faster stretches between them made ticks longer.
It is `rest-before-a-collection.patch` in `experiments/provider-calls/`.

## A throttling provider was two thirds full

Against a provider that took 4,000 calls a second, one real node settled 2,200 orders a second for five seconds, then 400 for three, and so on. It used about three quarters of the provider, and neither the gate's model nor the simulation showed it.

A trace of the gate did. A tick's calls leave as one batch, and a limiter refuses the last of each. Those were always captures, so authorizations met no 429 for 3 s and were given [a rate of their own](whose-limit.md).
A rate of that kind may grow only to four times its traffic, and a new one had counted none. So it fell to 100 calls a second, climbed for 3 s, met a 429 and joined the shared rate again.

The bound now goes by what the operation has lately had served. The model got batches, with which `CapacityTest.staysFullThoughOnlyTheLastOperationOfEachBatchIsThrottled` found 35%, 69% and 84% of the capacity in use before, and over 90% in every 3 s after.

## A backlog that would outlast its outage (K48)

On twelve small machines the sale alone keeps a loop 60% to 70% busy, so a limit of 72% left a backlog almost nothing. Half of the nodes needed over 400 s for an outage of 90.
A backlog that shrinks more slowly than it grew may now make the loop 1.2 times as busy, which is 86%. That fades out as its pace reaches 1.33 times that of new orders, so a node with room is no busier than before.
Applied to all queues, it made the model's pace swing, and halved it. So it counts only as far as new calls overtake the queue, which they do when CPU is the limit.

## Where it stands

[The pace has since learnt to give way to slow accepts and to refusals](what-a-sale-leaves.md). The product has the pace in bold, without the limit on delay. The rest of this section is about that run on one machine. The drain is a little shorter than the outage, and the median second holds the limit. Of the 11 seconds that missed it, seven reached 54 to 71 ms, which fits a collection. Two at the start of the drain and two in its middle reached 139 to 235 ms, and were not traced.
The first 6 s still go to a probe and the gate's ramp. The first second of the outage misses the limit too, in code that is not compiled yet.
