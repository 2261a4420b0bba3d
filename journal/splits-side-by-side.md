# Splits side by side

This was built for release 0.6.0, lost orders, and [was taken back](splits-in-turn.md).

## The problem

Shards split one at a time, each in about 1.25 s under load, so doubling the 192 shards of twelve machines took four minutes. A split spends that time in three waits: for its calls in flight to end,
for the fork's checkpoint and two elections, and for the directory's next review.

## Options

Shards are numbered without a gap, and routing, the backup and a restore all rest on that.

| Option | Why it was or wasn't taken |
|---|---|
| Let any shard fork at any time | Every count of shards would become a set: in replies, cursors, the map and the restore. Not built |
| Have all get ready, and then all fork at one word | A leader that dies after the word gives its split up, which leaves the gap all the same |
| Get ready side by side, and fork once the map has the child before | Built first. The simulation's 24 splits took 1.7 s in place of 6.8. On real processes it gained nothing, since a fork's own syncs take most of 0.3 s there, and none in the simulation. It also held each shard's calls for eight such turns |
| **Get ready side by side, and fork once the fork before has committed** | Chosen. A committed fork makes its child certain. Each replica that applies it tells those that wait (`ForkOrder`), so the checkpoints and elections overlap too |

No rule of [the model](splitting.md#the-fences) changes. To each shard, waiting for its turn is like waiting for a slow call.

- **A shard that is ready makes no calls.** So only one is asked at first, and more only while children keep arriving. One that sees no fork for 2 s gives up and calls again, as before.
- **At most three are asked on any node,** since a node writes its checkpoints one after another, and a forking shard takes no orders.
- **The directory still takes children in order.** One that is reported early is taken from the last heartbeats when its turn comes.
- **The backup's check no longer waits for each predecessor's next segment,** but looks back through the splits itself. Its lag holds up the next splits, and not those that are ready.

## Runs

**The gain has been shown only in the simulation.** Each row doubles 24 shards, in one run.

| Where | One at a time | Side by side |
|---|---|---|
| Six simulated nodes, at 200 orders a second | 6.8 s | 2.6 s |
| Three cold nodes that shared three busy cores with the load and the simulators, at 60 a second. `verify` passed | 9.0 s, with a slowest accept of 0.24 s | 9.0 s, and 1.0 s |

On three nodes every fork needs the same cores and disk, so nothing can overlap. In [a run that overloaded nine nodes](more-heirs.md#on-one-machine-a-void-comparison), few shards split in either way,
and seven that were ready gave up. Each of those had made no calls for 2 s or more.

## What is left

- Time a doubling on separate machines, under a load that they can hold.
- A shard that can't split still holds up all later ones.
