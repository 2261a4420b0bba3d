# A drain takes only what the sale leaves

## The problem

[The earlier pace](draining-beside-a-sale.md) went by the loop's busy share alone. On fleets [it turned orders away](bugs/drain-turns-orders-away.md), and a tenth to a half of the accepts took over 50 ms while it lasted.
The goals were no refusal and no missed limit because of a drain, and 0.85 of release 0.6.0's CPU and of its time to drain half on crowded cores.

## The pace

| Sign | What the backlog gets |
|---|---|
| Neither of those below | As before: it grows until the loop is 72% busy, or 86% if it would outlast its outage |
| The loop is over 96% busy | Its rate falls by 30% a second, where it fell by 4%. A loop that never sleeps reads the same however far it is overloaded |
| Over 1% of a second's accepts took over 45 ms, on the node or on a follower of the shard | A ceiling falls by 40% a second, to a third of the new calls at the least. It rises by 8% a second afterwards |
| The node or a follower is *strained* | 100 calls a second for each step, at once, and no saved burst |

A node is strained while its new orders lag, while it sheds them, or while a shard that it leads is halfway from a due checkpoint to a full layer. Lag comes before any refusal, since admission first spends its reserve.
Checkpoints run at a low priority, so a backlog that fills the core starves the work that it causes. Both signs travel in the load reports, which earlier releases neither send nor read.

The third is where the ceiling stops because accepts may be slow for other reasons. A slow machine would otherwise keep every order of the outage waiting until the sale's end. The constants come from the model in `CatchUpTest`, and were not tuned on real nodes.

A new call also used to join the queue while uncommitted writes held the queue back, which wrote still more. It now overtakes.

**On fleets,** commit 34293cbae had the strain and the steeper fall, but not the ceiling or the flat floor. Twelve and eighteen machines refused no order in their drains, in one run each. Other changes and other machines have a part in that.
On twelve, 8% to 20% of the accepts still took over 50 ms, and on eighteen 2% to 29%, which is why the ceiling was added. [The fleets' entry](fleets-of-0.7.0.md) has the runs.

**We gave up the goal for the drain's time.** Accepts already missed their limit at the old pace on idle cores, so wherever they do, a drain now takes up to three times its outage.

## The cost

A model tester profiled the outage, and timed the first three changes on a quiet machine at 6,250 orders a second, in three runs against release 0.6.0. They were behind switches then, and the first has been rewritten since.

| Change | Its own gain |
|---|---|
| A queue's head is walked only if bounds allow an overdue call, and a checkpoint looks up only the replaced rows that count | Checkpoints took 12.6, 10.1 and 10.1 s, against 17.2, 13.7 and 13.1. All CPU was about 0.97, 0.96 and 1.00 |
| No merge starts only for dead rows while the loop is busy | Merges took 4.7, 4.5 and 4.2 s, against 14.6, 15.5 and 12.5. All CPU was about 0.95, 0.96 and 0.96. Some of that work is only put off, and dead rows keep their disk longer |
| The bounds also cover deadlines, and spare the sweep of stored retries | Not timed. That sweep had 7% of the samples in the outage of one overloaded run |

Those add up to about 0.93, and not to 0.85. **The tree as it stands was not timed against 0.6.0.** The one run on a quiet machine gave no figures, since the bench had not followed a change of its helpers, and I had not rehearsed it again.
Four shared cores can't carry three nodes beside the load. `experiments/drains/rounds` has the planned runs, and `switches.patch` their switches and counters. The plain command is `bench/spikes/drain --warm 35 --healthy 12 --outage 60 --after 72 --verify`, with and without `--steal 35,35,50`.

One run of the tree on those four cores, at 1,100 orders a second, drained an outage of 25 s in 25 s. It refused nothing and passed `verify`, but its nodes were two thirds idle.

## What failed

- **Braking by the followers' busy share, and on refusals** (`experiments/drains/by-busy-followers.patch`). The tester saw half of a drain take at least 1.09 times as long. A draining peer is busy by design, so its share is no sign of harm.
- **A full brake at 96% busy, at once.** A call's cost comes a second later, so the model swung between no backlog and overload, with timers 1.5 s late. Only the slope is steep now.
- **Skipping other tables' filters in `FileSieve`** showed no gain in the tester's profile, and was left out.

## The cliff

[A node whose calls have once queued](a-cold-core.md#what-stands-in-the-way) cost twice as much and did not come back. Three ways by which a queue kept itself alive are closed: new calls joining behind held writes, a second's saved burst on a lagging node, and a floor of 1,000 calls a second there.
They were found by reading. **Whether the cliff is gone has not been measured.**
