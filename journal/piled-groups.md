# Groups must not pile up on one node

## The problem

On [twelve machines](sale-on-twelve-machines.md) at 25,000 orders a second, 5,922 orders went undecided in the ten seconds in which a node came back from a power cut. I blamed that node's cold code. **It had nothing to do with them.**
Its port was closed, it led nothing, and its two peers were 40% idle. Every one of those orders came from the load machine of shards 12 to 17, and each failed try there was an `overloaded`. Nodes 6, 7 and 8 had those shards.

| Second | What happened | Shards on 6, 7, 8 |
|---|---|---|
| 34 and 35 | Node 8 was 36 to 42 ms slow, gave its two away, and rested for a minute | 3, 3, 0 |
| 39 and 42 | Node 6 was slow too. A resting node was no heir, so all went to node 7, which was nearly full while node 8 was 70% idle | 0, 6, 0 |
| 96 and 97 | Node 8 took its own two back. In between node 7 gave it two more, going by a report from before. Most nodes were compiling just then, for a reason that I did not find | 0, 2, 4 |
| 98 to 106 | Node 8 took about half of its orders. Node 7 was 50% idle, but now rested. Node 6's host took 30% to 57% of its core | 0, 2, 4 |
| 106 | The rule for a leader that has been overloaded for 5 s acted | 1, 3, 2 |

The earlier run's 3,700 came with piles too. There both peers handed groups to the returning node within half a second of its opening, so it led three at once. And about 12,000 of the orders that were put down to the
power cut of all nodes were placed before it, when one node led four shards.

## Options

| Option | Why not, or why |
|---|---|
| No rests | They are what ended [860 terms in five minutes](leaving-a-sick-node.md) |
| The directory moves leaders by load | It is slower, and would read the same late and distorted reports |
| Smaller shards | Each step is smaller, but the simulated test piled up all twelve groups just the same |
| **Bound every move by a count** | Chosen (`LeaderCounts`). Reports lag, and shedding distorts them. A count does neither, and half of a node's groups is what it must carry anyway when a peer dies |

| Rule | Its simulated test, with 12 groups: the most on one node before | And after |
|---|---|---|
| A node that is only a little slow fills no heir beyond half | 12 | 6 |
| One whose host takes its core may give to a resting peer, and heirs under half come first | 12 | 6 |
| A node that has asked for a group back inherits none for 4 s | 11 | 4 |
| A rest does not hold while a busy peer leads more than half | 12 | 8 |

A node also takes nothing back beyond half, unless the group is its own and it stays at ease. The directory's group is no longer counted, since with it four of six shards passed for half.
The last row stops at 8, because a leader keeps a group for its preferred node while that one asks for time.

## On real processes

`bench/sick-node/run.py --shards 6 --warm 30 --surge-rate 9000 in_turn:14:18 in_turn:14:1 surge:25:5` makes two nodes slow in turn at 6,250 orders a second, and then raises the rate. Each row is one run on a busy machine,
where the load's own lag was 17 to 18 ms, so neither tests the limit of 50 ms.

| Build | Shards as the surge began | Slowest accept in the surge | Its median second's p99 | Undecided |
|---|---|---|---|---|
| Before | 6, 0, 0 | 3,342 ms | 49 ms | 0 |
| After | 3, 0, 3 | 203 ms | 43 ms | 0 |

So one machine shows the pile and the refusals, but not undecided orders. In the second run a fourth node then joined, on a core that other work used too. None was undecided and `verify` passed, but its first shard cost
two seconds with p99s of 1,081 and 569 ms. It gave that shard back, and its second try 15 s later cost 537 and 354.

## The power cut of all nodes is another matter

Of that run's undecided orders, about half were placed in the 15 s until the nodes worked, 30% in the next 12 s, when reads waited for seconds behind the retries, and 20% after that, when they were refused in about 50 ms.
I profiled one node through such a start at 6,250 orders a second. The optimizing compiler took 19 s of its core and the first compiler 5. From 14 to 26 s after the kill, a fifth of the loop's samples were still in the
interpreter, and no method had 1% to itself. So nothing there is waiting for the wrong thing, and [that goal](power-cut-under-load.md) is still missed: 137,079 orders went undecided, and the limits held after 44 s.

## Single faults afterwards

Three one-core nodes with 24 shards carried 6,250 orders a second. This one run of b366d140 passed `verify`, and left no order undecided. The load's own lag was 11 to 20 ms, so it is void as a test of the limit of 50 ms.

| Fault | Slowest accept | The median second's p99 | Seconds over 50 ms |
|---|---|---|---|
| Frozen | 1,876 ms | 155 ms | 4 of 6 |
| A quarter of a core | 1,221 ms | 60 ms | 9 of 12 |
| Syncs of 80 ms | 216 ms | 48 ms | 7 of 14 |

In an earlier run, whose nodes had not caught up with the load before the first fault, slow syncs cost 1,188 ms and a p99 of 286. With all three nodes on one core, its reads had a p99 of 1,126 ms, and 15,279 orders went undecided. Its `verify` ran out of time.
