# The directory proposes, and each group decides

At first the nodes were a fixed list. A destroyed node left its shards on two copies until somebody replaced it, and any restart of
one of those two then blocked the shard, since its start gate waited for the dead one.

## Who owns a group's members

| Option | Why not |
|---|---|
| The directory decides the members, as in Vertical Paxos | A group could not restart while the directory is down, and the directory needs the other scheme for itself anyway |
| A "stop" entry ends one fixed group and starts the next | An election for each change, which puts all calls in flight in doubt. A follower that holds the stop entry, but doesn't know that it is committed, is stuck if the leader dies |
| MicroRaft's own changes: add a learner, remove, promote | It lets four voters commit on two, so the plan had been to go through two voters. Then every planned move has a moment in which one more failure stops the shard |
| **Members are an entry of the group's own log, shown to MicroRaft from outside** | Chosen |

These were weighed on paper, and only the last was built. MicroRaft uses a plain majority while it believes that a change is
pending, so `Consensus` keeps it believing so. That gives 3, 4, 3 voters for a planned move. The entry writes one ordinary row, so
checkpoints and snapshots needed no change.

A dead voter is removed *before* its replacement is added. The first idea was a new identity for an empty disk, with a learner
that skips the gate. But a learner can have been promoted and forgotten it, so it must be gated too, and its gate would wait for the
dead node for ever. Removing first costs nothing, since the two survivors were both needed anyway, and it frees their gates too.

## Wrong guesses

All were found by reading the rule against the model, before any run. [tests/models/](../tests/models/README.md) has the counterexamples.

- *A node with no replica should stay silent, to be safe.* That deadlocks: a leader adds a learner whose map no longer names it,
  the power fails, and every gate waits for a node that is up. It now answers "nothing here", with the members that its map records.
- *The commit index says which membership is committed.* It is lost at a restart, and a replica then skipped a membership in the
  middle and lost an entry. The one before the latest is always committed, so that is now inferred.
- *Close behind the leader is enough to promote.* A learner 64 entries behind may not hold its own addition, and could then delete
  its copy while a voter.
- Memberships were first ordered by index. A deposed leader's uncommitted one could then outrank its own removal for ever.

## The first map needs no directory

A founder with an empty disk can't tell a new cluster from an old one. If it asked the directory, a cluster could not start while
the directory is down, and the directory's own members would have the same question. So the first map is a pure function of the
options, and a wiped founder is only a node with a very old map. Its gate asks the other founders, who know better.

That fails for a cluster of one, whose founder has nobody to ask and would start a second cluster beside the grown one. Waiting a
few seconds for a caller would make that rare, and not impossible. Such a cluster is refused growth.

It also fails when a whole trio is wiped after its groups have moved away. The script for a large fleet did that by chance, with a trio
in the zone that it destroys: the three asked each other, found nothing, and led their old shards beside the real leaders for 5 s.
A founder with an empty disk now asks six others first.

| Waits for | |
|---|---|
| A majority of the founders | All-to-all at the start of a large fleet, and a trio is a majority of five |
| The directory's call, for a fixed time | Delays every new cluster by seconds |
| **Six founders, until all have answered, one has a later map, or 5 s have passed** | Costs a round trip. Does nothing for a cluster of three founders |

## Trios

A packet costs a small node over 100 µs, and a tick sends one to each peer. On a ring, a node has four peers. In trios it has two.
With two shards for each node, both spread a lost node's load over two others, so the ring buys nothing. The planner is greedy, and
has no notion of a trio: it moves whole groups off full nodes, to the nodes that already share most. Growing from 3 to 12 nodes
that way copies 54 replicas, the least possible, and ends in four trios. An ideal layout computed afresh was rejected because losing
one node of 12 would have reshuffled healthy trios at the peak.

## Leaders that no order of replicas can spread

Seed 8719847 ended with one of twelve nodes leading two shards and another none. Eight nodes shared a zone, so one of them had a single replica, and no chain of hand-overs led to it. I first thought the judge too strict, but a random test of zones of
unequal size met the case in its fifteenth run. The planner now swaps two replicas within a zone to open a chain, which costs two copies and leaves all counts of replicas alone. It does not while a group is hot or a disk is short.
