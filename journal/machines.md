# A machine is a failure domain

## The problem

A node has one loop, so a large machine runs one node for each core. Placement knew only zones. Founders form trios by their numbers, so eight nodes in a row on one machine would have held all three copies of their shards.
After a lost zone, two copies shared a zone, and nothing kept them off one machine.

## Placement

A node's `Location` is its zone and its machine. The planner had one measure of how crowded a group is, and never moved a replica to where that rose. A shared machine now counts four and a shared zone one, so every
step of the planner kept its proof that it ends. Only filling a short group has a rule of its own: it stays short rather than share a machine.

That rule would leave a cluster that an earlier release founded on two hosts with two copies after each repair. So it holds only once a cluster has had three machines, gone ones included.

The default is worked out from the URL by whoever reads the map, and is not stored. So it also covers nodes of release 0.5.0, and needs no cluster version.

## Founding

Every node derives the first map from the number of founders alone, and stored maps are differences from it. Machines that nodes name are known only later.

| Option | Why it was or wasn't taken |
|---|---|
| A second founding rule, by the hosts in `nodes` | A restore and every folder's layout would have to name the rule, and it can't know of `--machine` |
| Refuse a list of founders in the wrong order | The operator would have to interleave 96 URLs, and leftover nodes break even that order |
| **Found as before, and take no order until the empty groups have moved apart** | Chosen. The first settings already wait for the founders, and now for this too |

## One command for a machine

| Question | Chosen | Not taken |
|---|---|---|
| Which nodes are founders? | Each machine's first. The others join it, so the options file is the one that a single node had, and an existing cluster changes over by its unit alone | All of them. Founders are fixed for life, so every machine would need the same number of cores for good. The price is that a new or restored cluster first spreads its shards |
| Where are the folders? | The first node keeps the data folder, and the others lie inside it. `init`, `migrate` and `restore` work as before | `node-0`, `node-1` and so on. Tidier, but every existing folder would have to be moved |
| Who restarts a node? | The command. One unit then stops, starts and upgrades a machine, also without systemd | A systemd template for each node, which can't count cores or divide memory |
| How is the disk divided? | Each node takes the disk for its share of both the size and the free room | A `disk-limit` of an equal share. A node that had the machine to itself would be over its limit at the changeover, and refuse orders |

The nodes write straight to the command's output, and need nothing from it. If it is killed they go on, and the next one takes them over by their pid files.

The first node kept losing the lock on its pid file. A start syncs every file in the folder, and closes it, which drops a POSIX lock. After that was mended, the pass that makes files private did the same, since Java opens a plain file to find that it can't be listed.

## A drain that counted on a guess

Seeds 9715511 and 9717357 drained the only node of a third machine, and that drain never ended. The directory had not yet heard the founders, and took the hosts in their URLs for their machines. A drain now counts only on founders that have been heard.
