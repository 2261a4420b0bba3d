# Two heirs or four

## The problem

Nodes share their shards in trios, so a slow or dead node has two heirs, and each gets half as much work again. A trio also can't pass work to the rest of the fleet.
On twelve one-core machines, one bad host kept its trio overloaded for minutes while nine other machines had room. Whole machines ended in fixed threes as well.

## Options

| Option | Why it was or wasn't taken |
|---|---|
| Blocks of six or nine nodes, in which each pair of zones shares equally many shards | Work still can't leave a block, and the planner would have to recognise blocks in a map that repairs have scattered. Not built |
| Two layers: the even shards on one set of trios, and the odd ones on another | Built, and kept in `experiments/more-heirs`. Each node has four peers on four machines, and all nodes are connected. It lost on separate machines |
| **Trios, with each machine's nodes spread over many other machines** | Chosen. It costs no packet and copies nothing |

The first form of the layers planned each by itself, and two layers that were each even to within one made a whole that was not. The patch gives the second layer the same number of shards for every node.
Parting only the nodes would not have done either: with both layers on the same three machines, every heir of a lost machine inherits from two of its nodes.

By the planner alone, twelve machines of eight nodes that lose one machine:

| Placement | Shards | Nodes that inherit | More work for each | Their machines |
|---|---|---|---|---|
| Trios, as they were | 192 | 16 | 50% | 2 |
| Trios, spread | 192 | 16 | 50% | 6 or more, with at most three shards each |
| Two layers | 384 | 32 | 25% | 6 |

A lost zone gives the others half as much work again under any placement. A cluster that changed over to two layers would copy a third of its data once.

## On separate machines

One fleet of twelve one-core machines took 25,000 orders a second, with whatever its hosts withheld. Each row is minutes 2 and 3 of **one run**, and `verify` passed. The second had the layers' first form, on a tree a few commits later.

| Placement | Accept p50 and p99, ms | Not accepted | The loop's µs an order | Kernel and tunnel | Idle | A node's packets a second |
|---|---|---|---|---|---|---|
| Trios, 24 shards | 36 and 9,503 | 5.6% | 190 | 25% | 19% | 1,810 |
| Two layers, 48 shards | 59 and 9,503 | 5.2% | 210 | 29% | 7% | 2,380 |

The further peers took two thirds of the idle time that the heirs would have needed. Both runs came before leads moved by load, which may favour more heirs, and the run can't tell the peers' cost from that of the smaller shards.

## On one machine: a void comparison

`experiments/more-heirs/compare` ran two clusters of nine nodes side by side on 32 virtual cores, at 18,750 orders a second each. I had not found a rate that they could hold. Before any CPU was stolen, every core was 82% to 100% busy,
the load's too, and the accept p99 was 0.2 to 2 s. **These runs compare nothing.** The third pair ran out of time, and it was the only one with `verify`.

| The median second's accept p99 while CPU was stolen, in two runs | 18 shards | 36 shards |
|---|---|---|
| Trios | 645 and 4,104 ms | 10,486 and 5,407 ms |
| Two layers | 3,195 and 3,129 ms | 1,335 and 1,352 ms |

## The price of spreading machines

Any two machines in different zones now share a few shards, where two of eleven pairs shared many. So two machines that fail together close shards more often, and fewer of them. A cluster keeps the trios that it has, so only new ones are spread.
The gain for disks, links and repairs has not been measured.

## What is left

- Repeat the comparison at a rate that leaves idle time, on a build in which leads move by load. The last row above hints that the layers may then do better.
- A third replica that is sent entries only every few ticks would make further peers cheap. A commit would then wait for one follower, and not for the faster of two.
