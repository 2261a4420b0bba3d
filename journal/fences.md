# The providers tell a restore from a power cut

## The problem

Until 0.3.0 a group could tell that it had started cold, but not whether its disks were old copies. So every rule had to suit both cases, and it suited neither. On real processes of 0.3.0:

- All folders were put back from a copy, and 200 later keys were sent again. All 200 were charged twice, since the nodes had no reason to look up orders that they had never heard of.
- After a plain power cut with both providers down, none of 100 stuck orders could be read, and 1,000 orders cost 11,928 look-ups.

[Reconciling](reconciling.md) and some twenty `bug-` entries record the repairs of single cases. Each added a flag to orders, calls or events, and several caused the next bug.

## The options

Something outside the nodes has to remember how far they had got.

| Witness | For | Against |
|---|---|---|
| The operator, who runs `restore` | Nothing changes on the wire | A missing mount or a volume snapshot announces nothing. It is kept, but only so that shards close before they have served |
| A backup store | It also keeps the data | It is optional, and the shop must open without it |
| The providers, by *claims* | Adapters stay as they are | See below |
| The providers, by fences and positions | A provider is up whenever a call to it can do harm, and it refuses the harmful call itself | Every adapter must change once, and can't be stateless |

Claims were designed first, and held in a model of 15 million states. Every 5 s a group would send an undo for a made-up order named after a rising slot, with a random number in the key,
and then look it up. The first verdict owns the slot, so an old copy finds its next slot taken. In 600 three-way races on the simulators each slot had one winner. The design lost for four reasons:

1. A copy that is newer than the last claim passes, so it still needed a look-up for each waiting order after every power cut.
2. An old cluster can make calls for up to 5 s before it loses a claim. Only a token that the provider checks stops that.
3. It puts 19 made-up calls a second into the providers' ledgers, which every checker and every accountant would have to skip.
4. Finding lost orders needed a new request anyway, so adapters would have changed after all.

With fences the check is exact, and costs a call two headers. In short runs on PostgreSQL 15 with one caller, an adapter that takes a shared advisory lock made 6,200 to 7,400 inserts a second, against 7,100 to 7,800
for plain inserts. One that updates a shared row for the highest position made about 1,100, which is why the protocol reads that from an index. `tests/models/fence.pml` has the exact rule, and shows what breaks without each part of it.

## Choices in the engine

| Question | Options | Choice |
|---|---|---|
| Where the last write's position comes from | The log; the checkpoint's position; a row | A row that each entry with writes sets, about 15 bytes a tick. After two starts without a write, a checkpoint leaves only empty entries in the log. The checkpoint's own position is too high, and would hide a lost call |
| Where the lineage is kept | A file; the directory; each group's row | The group's row, so it is in every backup and snapshot, and can't be lost apart from the data. It is the cluster's id, which is random, so two clusters with one secret don't collide. Only clusters from before 0.3.0 use the secret, since each upgrade of their backups draws a new id |
| How one marked folder closes all shards, once | A random id in the mark; the map's era; a count | A count, which nodes pass on in the stamp of the directory's and the start gates' messages. With random ids, three folders are three restores, and a node that starts late closes the shards again. Eras go back with a restore, so a later mark could be below one that was handled |
| How a closed group stops | Tear its services down; pause them | Pause. Recovery needs the same stores, and the tasks that wait for a commit assume that the term's end is their only end. Calls in flight go back to their queues in doubt |
| How the wait for a fence spends budgets | Fail each call; a clock of its own; the outage clock | The outage clock, behind a circuit that lets the requests for the fence stand in for probes. A backlog then costs no writes. A call that waits while others of its operation don't, as for one region of several, fails by itself and backs off |
| How long shoppers wait | Always 3 s; until each region has answered or failed once | The second. A refused connection ends the wait at once. A request waits 2 s at most, since its node gives it up after 3 s |
| How groups of one shard compare marks | Probes on each stream, as before; one statement after a cold start | The statement. Each group judges only itself, against numbers that the others have committed, so no message can be too old. It compares the last batch from before the cold start, because new orders may pass the subscriber's mark first |

At first such a group also sent no event until all the others had their fences. A power cut while one provider was down then stopped the whole shard: no order got stuck, and none could be cancelled. Once the marks agree,
the groups are in a state that one group could be in, so now only the calls that need both fences wait. The simulation also showed that the outage clock counted the time for which a group was closed or paused. It now stands still then.

The wait for a fence and the gate are kept apart on purpose. The gate belongs to the node, and one shard's missing fence says nothing of another's.

## What went, and what stayed

Incarnations went from calls, events and transactions, with `OutageElsewhere`, `PartialLookUps`, `LookUpQueue`, `BlockedKeys`, the relays' probes and [the commit mark](no-commit-mark.md). `CallAttempt` fell from 437 lines to about 260,
and is now only the at-most-once protocol. `Dispatcher` fell from 657 to about 470. The engine is not smaller for it, since fences and the comparison of marks add about 1,100 lines.

The directory's eras, `Vetting` and `ColdStartWait` stayed. They keep two histories of the map and of a group's members apart, which no provider sees. The wait also stops a restored copy before it asks for a fence, where it could
otherwise shut the true cluster out at a provider that has heard nothing since the copy.

A call with a deadline used to learn payment's time from its look-up. It now waits for that time, as for a fence at the other provider. So after a power cut with payment down, a reservation waits as well as a booking.

## On real processes

Three nodes with 24 shards, and the simulators, on three shared cores:

| Case | 0.3.0 | With fences |
|---|---|---|
| SIGKILL of all nodes under load, with 164 orders accepted | | All were charged once. There were 38 look-ups, and no shard closed |
| The same with both providers down and 1,000 orders stuck | No order could be read; 11,928 look-ups | 100 of 100 were read in 0.8 s; no look-up |
| Old folders put back without `restore`, and 200 later keys sent again | 200 charged twice | All 24 shards closed, and all 200 got 503. After `recover` each key returned its order. Nobody was charged twice |
| The same with nothing done since the copy, and one of the three folders marked | | All 24 shards closed, and stayed open after `recover` and another SIGKILL |

## Two rollbacks that fences don't see

Nodes that are resumed from snapshots of their memory, and an adapter that is restored with its fences, can each charge a card twice. [They have their own entry](unseen-rollbacks.md).

## Why a capture waits for the warehouse (K44)

We looked again at letting a capture go with payment's fence alone. `fence.pml` with `ONE_FENCE_FOR_CAPTURE` is that design, and within 28 steps it captures an order whose cancellation was answered.
Only the warehouse may have heard of that cancellation, and without its answer the nodes can't tell a power cut from old folders. So the wait stays.
