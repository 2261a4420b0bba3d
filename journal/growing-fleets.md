# Nothing grows with the square of the fleet

## Links

Founders were almost fully meshed before their first order. Two loops went through the fleet while a node's own groups had no leader: the search for
a current map asked 16 new nodes a second, and the probe for a served shard three. No link was ever closed.

Both now go round a small circle, which moves on slowly. A link closes after 20 s without a message. One side says goodbye and the other closes, so
nothing that crossed the goodbye is lost, and neither takes the close for a dead process. A cap on links was not chosen, since a node that gathers an operator's list needs them all for a moment.

102 nodes with 204 shards, as processes with small heaps on seven cores, one run each:

| | Ready after | Links at readiness, median | At rest, median | Idle CPU of a node |
|---|---|---|---|---|
| Before | 140 s | 104 | 104 | 4.4%, with the providers down |
| After | 107 s | 32 | 5 | 2.6% |

The directory's leader still has a link to every node, and so has a node for 20 s after it has answered `status`. That is linear, and 200 heartbeats a second bound its work.

## The loop

- **Plans** are made on another thread, from a copy of the map, and no target changes meanwhile. Growing from 201 nodes to 999 with 3,072 shards takes a plan of 1.2 s, and a repair there 0.1 to 0.2 s.
- **The map** is saved on another thread. Applying it first and saving later would let a node vouch for a map that it may forget. So the message that brought it waits, and a slow disk looks like a slow network. Only a node's first map, and a save that is under way as it begins to lead the directory, still block.
- **Votes** are synced off the loop, and every message waits for the latest vote's frame. With that alone, slow survivors needed 2,028 ms to elect, and a start's first elections went more often to the wrong node. So a vote is still synced on the loop while the node leads nothing, or its turns are long.
- **Gossip, the probe and the metrics** went through every shard of the cluster several times a second, on every node. They now go through the node's own.

## Trios

Nodes that share all their groups have two peers each. The planner kept trios when many nodes joined at once, but never formed them again.

| Twelve nodes | Peers before, mean and most | After |
|---|---|---|
| 96 shards, after two nodes were lost and came back | 7.5, 10 | 2, 2 |
| Grown one node at a time | 5.7, 8 | 2, 2 |

The planner now regroups whenever all active nodes fit into trios and none is in trouble. Trios have a price: a dead node's shards fall on two heirs, which
then lead half as many again until the repair. Wider cells would spread that, but each further peer costs a packet in every tick at all times.
With 24 shards on the eleven that remain, two nodes lead three even after the repair. With 96 the most is nine, against eight.

## Whole views

The topology has a weak ETag that names the map and not the believed leaders, so any node can answer 304. Clients learn leaders from forwarded answers anyway. The lists of dead letters pass over a silent shard and name it.
A bulk job's preview still needs every shard.
