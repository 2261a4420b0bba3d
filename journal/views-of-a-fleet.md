# The operator's views of a large fleet

Status, dead letters and bulk jobs each asked every shard at once, and kept every reply. At 1,000 nodes that is a thousand handshakes
in one tick of a loop that also takes orders, and the list of jobs could hold 100 for each of thousands of shards. The list of dead letters
had the opposite fault: it walked the shards in turn, which at 10 ms each is 40 s for 4,000 empty ones. None of this was measured
on a fleet; it is arithmetic.

| Option | For | Against |
|---|---|---|
| A tree of nodes that sum their children's answers | No node talks to many | A new protocol, in which a dead node hides its whole branch, just when the view is needed |
| Counts in the heartbeats to the directory | One request | The status would be lost with the directory, and a job's progress must be exact |
| **64 at a time, folded as they come** | No new message, and any node can do it alone | That node does connect to all the others in the end, and a view takes about a second |

A plain window stalls on the dead: with a third of 4,000 shards silent for the 3 s that a request waits, 64 places would need a minute. So an
answer gives up its place after 100 ms, and is still taken if it comes. The dead letters keep their order by shard, and glance
64 shards ahead for any letter at all.

`LargeFleetTest` plays 1,000 nodes and 4,000 shards that answer in 10 ms, on a simulated clock. A bulk replay starts, and four scattered letters
are listed, in under a second each. The status takes under 4 s with a third of the fleet silent. Real processes have gone only to 200 shards on four nodes.

Progress of a drain is polled every second, so it reads only the asked node's map. `dead-letters replay` must ask every shard, and
waits four times as long as its last report took.
