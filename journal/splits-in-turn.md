# Splits in turn again

## The problem

A child exists from the commit of its fork. The map and the backup learn of it later, and both take children only in the order of their numbers.
[Splits side by side](splits-side-by-side.md) let shard 6 fork as soon as the fork of shard 5 had committed. If two of shard 5's nodes then died, shard 6 ran for as long as they were away, in no map and in no restore.
It got no stand-in and no repair, [a drain left it behind](bugs/bug-drain-leaves-a-new-shard.md), and [a restore took its parent back to the fork](bugs/bug-split-stalls-anothers-backup.md).

## Options

Only the last was built. The others were ruled out by reading, and one by [the model](../tests/models/new-shards.pml).

| Option | Why it was or wasn't taken |
|---|---|
| Admit shard 5 on the word of shard 6, whose fork proves it | A replica that finds its child in the map copies nothing from its parent. So a child that is admitted before it has committed could lose its rows |
| Keep pending children in the map | Moves, stand-ins, repairs and the refusal of `gone` would each need a map with gaps, behind a new cluster version. It does nothing for the backup |
| Let a restore make a child without a chain from its parent's fork | The fork may have committed only on nodes that then died, so the store lacks it too. The model shows that as `RESTORE_FROM_FORK` |
| Pass the turn once the store has the fork's entry | That mends the restore, with the row above, and leaves the later child out of the map |
| Go back to release 0.5.0, where the nodes told the directory that their backups lagged | A child without a leader has nobody to say so. `NewShardTest` kills a child's nodes once the map has it, and the next shard then forks all the same |
| **The leader forks only once its map has all earlier children, and it has read in the store that all earlier splits are there** | Chosen. At most one child is then outside the map, and any heartbeat of its nodes puts it there |

That leaves one child in the window, and three rules for it.

- **Its parent changes no member until the map has the child.** The child is then always on nodes that the map counts, and is opened again by its parent's replicas. The group's leader keeps this rule, since the directory can't know of a fork.
- **Its parent keeps [the files that it rests on](bugs/bug-parent-deletes-its-childs-files.md).**
- **A node that stops asks what a restore would take,** and not only how far its own group's chain has got.

`ForkOrder`, its message, the limits on splits at once and the nodes' word about their backups are gone. No stored format has changed.

## What it cost

We expected to be back at release 0.5.0's times. But most of those was the wait for the directory's next review, and for a chain's second segment. The directory now asks for the next split in the entry that admits a child, and a new half ships its second segment at once.

Each row doubles 24 shards, in one run. The real nodes shared four cores of a busy machine with both simulators and the load.

| Where | Side by side, in 0.6.0 | In turn |
|---|---|---|
| Six simulated nodes at 200 orders a second | 2.6 s, as recorded then | 1.7 s |
| The same with a backup | Not timed | 8.8 s |
| Three real nodes at 60 a second | 4.5 s, with a slowest accept of 0.23 s | 6.0 s, and 0.14 s |
| The same with a backup in a folder | 13.7 s, and 0.27 s | 13.5 s, and 0.12 s |

On separate machines, where checkpoints and the waits for slow calls could overlap, the cost should be larger. It has not been timed there, or with a bucket.

## Seeds

Seeds of 512 billion strike at the forks (`NewShardFaults`). On the code from before the fix, 12 of the first 40 failed, each because a shard had forked before the map had the one before.
With the fix none of 490 failed: 240 with those faults alone, 120 with a backup that fails, 60 with several restores too, 30 with restores that open early, and 40 in an upgrade. Only the scripted tests keep a child from its first base until files expire.

## What is left

- A shard that can't split, or whose split the store lacks, holds up all later ones. `shards show` says so.
- A parent's orders since its fork can be restored only once its child has shipped too. The two share their nodes, so that takes a child that has closed, or a store that refuses it. The backup then counts as behind, and the parent's leader exits with 75.
- Nodes of release 0.6.0 still fork side by side under a directory's leader of that release, and move a parent away from its child. [Such a child is found again](bugs/bug-drain-leaves-a-new-shard.md) once its old nodes run this release on their folders.
