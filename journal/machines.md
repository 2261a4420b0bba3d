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

## Founding twelve machines of eight nodes

In the directory's simulation, twelve founders with 192 empty shards first took 21 s to admit 84 nodes, and 40 s more to spread the shards. The 21 s were the test's own, which applied for one node after another.
Nodes that apply together, as real ones do, are admitted in one review, within 0.1 s.

The spreading was slow because each node sent one copy at a time. A group that holds under 1 MiB and logs next to nothing now counts as a sixteenth of a move.
Three founders with 48 shards then spread to 24 nodes in 7.6 s in place of 38, and the twelve machines take 7.6 s too. Three of those seconds are the directory's wait for further nodes.

## Plans that went round in a circle

Seed 160009748822 never came to rest. Its services shared nodes, and two plans, both even, each moved one replica of `shipping` and the directory's leader, who then planned anew. 3,000 random layouts of that kind did not show it.
I did not find a rule that makes every plan a fixed point. The planner now follows up to six plans ahead for as long as each moves that leader, and changes nothing if they lead back to the present.

## Many logs on one disk

`bench/syncs` wrote 32 KiB to each log and synced it every 5 ms, for 5 s, once for each count. The disk was a virtual one, on a machine where others were building and testing.

| Logs | Median | p99 |
|---|---|---|
| 1 | 2.4 ms | 8.5 ms |
| 4 | 0.5 ms | 6.8 ms |
| 8 | 0.7 ms | 4.7 ms |
| 16 | 0.3 ms | 4.3 ms |

The neighbours' noise outweighs any effect of the count, so this shows only that such a disk takes 3,200 syncs a second. Run it on the fleet's machines before a sale.

## What is left

- **The sales on separate machines.** `bench/fleet --sale` has the four, and [the largest was sized beforehand](sizing-the-largest-sale.md).
- **[More heirs](more-heirs.md)** and **[splits side by side](splits-side-by-side.md)** have entries of their own.
- **Node numbers still end at 10,000.** A machine that returns under its URL keeps its numbers, also on an empty disk, and the guide now says to do that. Nodes that have left no longer lengthen the heartbeat.
  I decided against giving a drained node's number to a new URL. If the old machine came back, it would fetch the latest map and pass for the new one, which counts as a lost disk for each of its nodes at once.
  It could also tell a starting peer with an old map that it holds nothing. A safe way needs the seat's era in the folder, the application and every message of a gate, and a model of its own.

## Rehearsals of the four sales

`bench/fleet-rehearsal` played them on three busy cores, with nodes that had no warm-up and only the quick compiler. They show that the scripts work and that `verify` passes, and nothing about speed.

| Sale | Machines and nodes | Peak, and length | Undecided | Accept p99 | `verify` |
|---|---|---|---|---|---|
| `zone` | 6 of 2 | 200 a second, 99 s | 1,629 of 18,332 | 18 s | Passed |
| `zone` | 6 of 1 | 100 a second, 99 s | 0 of 9,169 | 3.8 s | Passed |
| `brief` | 4 of 1 | 200 a second, 63 s | 0 of 12,072 | 210 ms | Passed |
| `outage` | 3 of 1 | 200 a second, 50 s | 0 of 9,578 | 126 ms | Passed |
| `peak` | 3 of 2 | 100 a second, 39 s | 0 of 3,169 | 1.6 s | Passed |

The first run's processes wanted more than the three cores, and its accepts took seconds from the start, before the zone was frozen. I did not show that this was the only cause.
In both runs of `zone` the groups got stand-ins, no node was lost, and no snapshot was fetched.
I saw the backup begin, and did not check that any order reached the archive.

## Following the guide

I set six machines up in three zones by the deployment guide, each as a network namespace, with TLS and without systemd or a user of their own. Three had two nodes. They shared three cores with a load of 50 orders a second for 270 s.
All 13,500 orders were accepted and settled, and `verify` passed. This is one run.

| Step | What happened |
|---|---|
| 24 shards were split to 48, and a machine was killed 4 s in | The splits stopped at 44 and said why. They ended once that machine was back |
| A zone was cut off for 74 s | Within 12 s all 49 groups had a stand-in, and no snapshot was fetched then or on the return |
| A machine of another zone was restarted meanwhile | Its shards were closed for about 13 s, until it was ready. 441 orders of the run needed more than one retry |
| One node of a machine was killed | It was ready again within 10 s |
| A machine was drained by its name | That took 9 s |
| Three more were named in one drain, which would have left too few | The last was refused, but the others went on draining. The manual now says so |
