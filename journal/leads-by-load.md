# Leads follow the load, and a hot shard splits

## The problem

A node [gave its shards away](leaving-a-sick-node.md) only once it held requests up for 30 ms, and by then the latency limit was lost. Two sales on twelve one-core machines showed how late that is.
The table sorts their spans of 5 s by how busy the node's loop had been just before.

| The loop's busy share | Spans | Those in which over 1% of the answers took 50 ms |
|---|---|---|
| 45% to 50% | 47 | 19% |
| 55% to 60% | 63 | 46% |
| 65% to 70% | 66 | 80% |
| 75% and more | 128 | 94% |

The same sales showed a second fault. A healthy node took both its shards back within a second, had a queue while its code was compiled again, and gave both away 2 s later. That happened twice, each failure made its rest four times as long,
and it led nothing for five minutes beside two peers that could barely carry three shards each.

## The rules

| Rule | Why |
|---|---|
| A node that has been over 70% busy for 5 s hands one shard on (`LoadEvener`) | [A hand-over pays for itself](cost-of-a-hand-over.md) in about that time, and many spells of stolen CPU are shorter |
| It picks the shard and the follower that leave the busier of the two nodes least busy. The heir must end ten points under the giver, and under 75% | Each move then lowers a maximum, so no series of moves can go round. It works for any number of peers |
| It keeps its last shard, and gives none to a node that does not lead all its own | That node's take-back knows how its earlier tries went |
| Two hot shards of one node are parted if an heir is less busy, whatever room it seems to have | A node that sheds orders makes its shards look light, so this goes by a count. The heir then passes its light shards on |
| After a take-back, a queue counts for nothing for 4 s | Only inherited shards had been given time to settle |
| A node whose delay is a queue gives half of its shards at a time, and its last only 5 s later | A queue shrinks with each shard that leaves |
| A resting node tries after a quarter of its rest, if its heir has been over 70% busy for 5 s | Only a grave delay had shortened the rest |
| The least busy heir comes first, and a resting one is filled only to 70% | With four peers the order of the map is no longer good enough |

## What failed

The first version let a node that had taken one shard back hand it on again, which `SickNodeTest` counts as flapping. It also relieved a slow node, which then looked fit, inherited two shards at the price that a fast node pays for them, and fell 5 s behind.
So a busy heir's own price now counts.

## Splitting a hot shard

One node leads a shard, so a shard that needs more than a core can only be split. Each leader counts the requests for each half of its shard's buckets, which costs a request one comparison, and sends the counts with its heartbeat.
The directory's leader asks for a split (`HotShards`) once a shard has for 5 s had three times the requests of the others, on a node that is over 70% busy.

| Option | Why, or why not |
|---|---|
| Go by the bytes that a shard logs, as the planner does | They have a memory of minutes, miss reads, and can't show whether a split would divide the load |
| Split only the hot shard | Shards split in the order of their numbers, and every format takes a child's range from its number. Not built |
| **Split up to the hot shard, if each half has a quarter of its requests** | It needs no new stored format. On average it adds half as many shards again, for good |

**That average was too dear in a large cluster.** At the end of [a sale on 96 nodes](fleets-of-0.6.0.md), one region of the warehouse had fallen behind, and the shoppers of its six shards were still polling while the other 186 had gone quiet.
Shard 189 counted as hot, and the cluster went from 192 shards to 382, for good. So a hot shard is now left alone if its split would add more than 16 shards. Counting only new orders was the other option. It would leave a shard that readers overload unsplit, and would still double a large cluster for one shard.

Customers are hashed, so a real hot shard is mostly one hot customer, such as a guest account. No split helps there, which is why the halves are counted. A child starts on its parent's node, and the rule for two hot shards then parts them.

On real processes, three nodes that stood still for 78% of the time took 600 orders a second, 58% of them on one shard. It was split, no order was turned away, and `verify` passed. The load lagged, so that run shows no gain.
It did show a node handing a shard that was catching up, and so looked hot, to an heir that was full. The heir must now be the less busy.

At the full rate, on nodes that stayed busy, the first rule split six shards into 43. Each split halves the other shards too, so the hot one's pieces stayed seven times as hot as they. A shard must now also have more than one node's equal part of all requests,
since moving leads can even out anything smaller. By that sum the same sale should end at seven shards. These runs on three real nodes checked it, and `verify` passed in each.

| Sale | Shards, from 6 |
|---|---|
| 58% of 2,000 to 3,000 orders a second on shard 0, with stolen CPU and a kill | 7 |
| 92% of 2,000 to 2,500 on shard 5, likewise. It is the last to split | 12, and 15 s later 24. There it stayed, though the nodes remained overloaded |
| `bench/spikes/run hot`, three times: 58% of 6,250 and 10,000 on shard 0 | 13, 7 and 19 |
| The other 18 sales of those rounds, with overloads and faults but even traffic | No split |

**So it stops, but later than the sum said.** A half has 29% of the orders and the threshold is 33% of the requests, so little is needed to cross it. Which requests did so was not traced.
[A margin, more patience and a check for room](bugs/brief-heat-splits-shards-for-good.md) came later.
