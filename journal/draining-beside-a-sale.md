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

## Where it stands

With all three mended, one run had an outage of 60 s. Its 399,000 orders were gone 71 s after payment's return, at up to 7,700 a second, and no order went undecided. The accept p99 of the median second in the 90 s after the return was 58 ms, against 41 ms before the outage.
So both goals are missed by a little. The first 25 s go to the gate's ramp and the pace's. A lower share for the backlog would trade a longer drain for shorter waits.
