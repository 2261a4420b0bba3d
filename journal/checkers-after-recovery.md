# Judging by recorded faults, and across a recovery

Both checkers were written for a cluster that guessed at restores. They accepted `charge: unknown` after a restart, and the outside check let a restore lose every order since the copy and
any cancellation that had reached no provider. `verify` also passed [three things](bugs/bug-17-checkers-excuse-too-much.md) that a sound cluster does only in a fault, because it knew of no faults.
It could not judge a history with a restore in it at all.

## What `verify` knows of faults

| Option | Why not, or why |
|---|---|
| Work faults out from the nodes' uptimes, as before | A pause or a cut link leaves no trace, and an uptime tells only of the last start |
| Take the load's failed requests for faults | A step's nodes can be cut off while intake answers everything. And a cluster could excuse its own stall by failing a request |
| **The program that injects faults records them** | Chosen. `chaos` and `demo` add one file to the history. Without it the old bounds hold, and a note says so |

The record says "these were all the faults between two times", so its absence never reads as "no faults". With it a reason must show 3 s after a refusal unless a node was at fault, and `delayed`
needs its 10 s and a cause. The second half of that rule has little to bite on in `chaos`, whose faults are 3 s apart, so that any wait of 10 s overlaps one.

`load` reads the retry budget before its first order and after its last, and `verify` once more. Equal readings are not enough, since the budget can be lowered and raised between two. So each reading has the number
of the cluster's settings, from a new metric, and an order is judged only if that rose by at most one between readings. This replaced the reading of uptimes.

## What `verify` knows of restores

Nobody tells it when a backup was made or put back. An option for those times would be one more thing to get wrong, and a wrong time would excuse a loss. It goes by what the cluster and the providers can't help saying:

- Each shard reports its timeline. A version that jumps on a shard of timeline 0 excuses nothing.
- A call's position names the timeline in which it was sent, and a call without one was not stored.
- A backup is of one moment. If an order came through whole, every earlier order of its shard must have. So for each shard and timeline the tally keeps the newest order that came through and the oldest that did not. That dates the backup to within the gap between two orders.

The checks themselves hardly changed. One step first takes the orders that may be lost out of the evidence, and puts the lost baskets back.

**A wrong guess.** I took an order's version to name the timeline in which it was placed. Only the orders that a recovery changes get a version of 2^42 or more, and a new order starts at 1 in any timeline. The unit tests shared the guess
and passed. The first real restore was flagged on all 24 shards, since orders from after the recovery seemed to have been in the backup. Positions now tell where an order began. An order that no provider heard of has none, so the first call of the new timeline dates the recovery,
and an order that was sent after it may not be lost. After a second recovery the timeline of such an order is unknown, and only that bound holds.

**An excuse that grew.** Two allowances asked only whether a version named a later timeline: a lost basket, and a second order under one key that ends with no effect. Once every order of a recovered shard
showed its timeline, they covered orders that were placed after the recovery too. Both now need evidence that the order is older than the recovery. A copy can hold an order that the cluster dropped, which
no answer and no call dates. That one is excused only if its rival for the key is older than the recovery. `RestoresTest` has three histories that passed before and are flagged now.

The same run showed `load` asking for 614 lost orders 144,290 times, until its two minutes were up. It now stops at a 404.

`verify` does not excuse a rollback that nobody noticed, or the stale reads before one is noticed. Its evidence for those is exactly that of a lost write.

## The outside check

It takes the copies itself, so it knows the times. These allowances are gone: any lost order that a provider had heard of, its goods, a forgotten cancellation, a hold for a forgotten replay, a key sent on both sides of a restore,
`turned_down` and `booked`, `charge: unknown`, and a 503 to any request after a restart of all nodes while a provider failed. Three were added, each from the manual. An order without a basket may be cancelled unasked.
Recovery may end a stuck order that a provider had decided, and count a replay. A cancellation may get 503 after 2 s while a provider fails, and so may a replay of that order.

It now also demands that no shard answers before `recover`, that an order reads `cancelled` only after its note, and that the last thousand keys before a restore, sent again, meet their orders.

## Runs

The outside check and `chaos` had seed 1. All runs had three cores for the nodes, the simulators and the clients together. The outside check asks for four.

| Run | Result |
|---|---|
| Outside check: `crashes`, `providers`, `twins`, `replaced`, `poison`, `lending`, `archive`, `feed` | All held, with 19,439 to 50,536 orders each |
| Both rounds of `restore` and the one of `rollback`, played on one cluster | All held for 74,315 orders. The three recoveries brought back 19,084 lost ones |
| `split`, with six nodes | Broke D3 6 times and D11 782 times, which are limits on time, and nothing else. The D3 cases that it kept came just after the restart of all nodes, when the median plain read took 1 to 1.8 s with no fault in force. The client ran 0.9 s late. That points to too few cores, but it was not run again on more |
| `chaos` | Passed 25 faults and 96,775 orders, in 11 minutes |
| `demo`, and 9,000 orders of `flash` with a node killed by hand | Both passed `verify` |
| `flash` through 3 s without payment, `restore` and `recover` | Passed once the wrong guess above was mended. 1,404 orders came back, and 614 that no provider had heard of were lost |

`partitions`, `five-nodes`, `elastic`, `zones`, `outage`, `holds` and the check on separate machines were not run.
