# A dead voter leaves its groups, even if nobody replaces it

Release 0.5.0 [undid this](third-member.md), because of the loss in the model's last row.

## The problem

With one of three nodes dead, a restart of a second closed the shop until the dead one came back. Its [start gate](start-gate.md) waits for every member, and
[no rule at the restart](bugs/bug-45-restart-beside-a-dead-peer.md) can do without that. A larger cluster already escaped after a minute, since a repair removes the dead voter first. A cluster of three had no node to repair on, so it removed nobody.

Two voters of three and two of two make the same majority. So removing the dead one costs no commit a copy, and leaves each gate one peer to ask.

## Options

| Option | Result |
|---|---|
| Each leader removes a voter that has been silent for a minute | Not built. The directory could not tell who may have left, which it needs in order to refuse `gone` for one of the last two |
| The directory takes the node out of the target, as for `gone` | Not built, though it is one line. A node that its map doesn't name deletes its replicas. A reboot of 61 s would then cost a copy of every store, one at a time |
| **The node stays in the target, and the map marks it `absent`** | Built. It keeps its replicas, comes back as a learner, catches up from the log and is promoted. The mark raises the plan's number, so a leader with an old map undoes nothing |

A leader removes an absent node only if it can't hear that node itself. So a node that only the directory has lost costs no copy. At most one node of a group is absent, since a sole voter with an empty disk would have nobody to ask.

## The model

[The model of members](membership-model.md) already let a leader go down to two voters and back, with a disk that is lost at any time. It had no twins, and [the twins' model](two-processes.md) has no changes of members.
Two voters had lasted for seconds, and may now last for days. So the first model got `-DTWIN`, in which the process whose disk is lost lives on, and `-DRESTARTS` for restarts on sound disks.

All rows have 3 nodes, 2 terms and no deletions, and store a hash of each state. Three changes are a removal, an addition and a promotion.

| Faults | Changes, writes | States | Result |
|---|---|---|---|
| A lost disk and two restarts | 3, 0 | 5.6 million | Holds |
| A twin | 3, 1 | 3.8 million | Holds |
| A twin | 4, 0 | 1.1 million | Holds |
| A twin and a restart | 3, 0 | 8.3 million | Holds |
| A twin, and anything may happen once between two answers | 3, 0 | 1.4 million | Holds |
| A twin, if a leader sends its learner no epochs | 3, 1 | 1.9 million | Loses a committed entry. That rule had rested on an argument alone |
| A twin, and then a peer's disk while the first process still lives | 0, 1 | 0.2 million | **Lost a committed entry**, with no change of members: [a bug](bugs/bug-answer-of-a-replaced-process.md) |
| The same, with that bug mended | 0, 1 | 0.7 million | Holds |
| The same | 1, 1 | 2.0 million | Loses a committed entry |

The first five rows ran before that bug was mended, and `check.sh` repeats the second.

The last row is a limit. Of two voters, A is replaced while its first process is only frozen, B then loses its disk, and that first process wakes and is the one to answer B. Both copies that meet are old, and there is no third member to say so.
It is two lost disks at once, since a replaced process counts as one for as long as it lives.

## On real processes

`bench/sick-node/run.py absent` ran once, at 100 orders a second on two busy cores. The dead node was out of its groups 60 s after the kill. Each of the others was then killed and started in turn.
The shop was closed during each of those starts, as two voters must be, and 32 orders went undecided. The third node voted again 1.6 s after it was heard, and `verify` passed.

## The price

A node that has been away for a minute must be promoted before it counts again, which takes both of the others. If it was only cut off, and one of the two dies just as the cut heals, the shard now waits for that one. Before, it would have gone on.
A node that had restarted always needed both.

In the first minute nothing has changed. `--repair-after` shortens that.
