# What a hand-over costs, and when it pays

## The problem

[Twelve machines](sale-on-twelve-machines.md) held an accept p99 of 43 ms over a sale of 20 minutes, but had 91 in its worst minute. Nearly every second over 150 ms came with a hand-over.

A p99 can't be added up, so I counted *late* accepts, those over 50 ms, from the load's histograms. The limit allows 250 a second. The run had 188,340, and its worst 60 s had 53,536.
The 112 seconds around changes of leader were 9% of the run, and had 43% of the late accepts.

## The 25 hand-overs

The counts are the whole fleet's, so rows that are close in time share theirs. "Stolen" is the giver's, in three seconds shortly before, and "went on" is for how long it then kept reaching 20%.
The shards are those of the giver's set of three at the end of that second, which in seconds 641, 670 and 854 was just before they moved.

| Second | Node | Its delay, ms | Stolen | Went on, s | Shards | Late a second, in the 5 s before | Late in its 2 s | In the median of the next 10 |
|---|---|---|---|---|---|---|---|---|
| 105 | 8 | 43 | 42% | 1 | 3/2/1 | 383 | 3,182 | 1 |
| 461 | 1 | 32 | 26% | 6 | 3/1/2 | 325 | 2,016 | 67 |
| 633 | 9 | 40 | 31% | 23 | 1/3/2 | 292 | 4,091 | 894 |
| 635 | 9 | 46 | 34% | 21 | 0/3/3 | 1,022 | 1,579 | 2,062 |
| 641 | 11 | 56 | 4% | 0 | 0/3/3 | 634 | 6,270 | 1,796 |
| 644 | 1 | 39 | 31% | 22 | 3/1/2 | 1,930 | 6,527 | 614 |
| 648 | 1 | 32 | 31% | 18 | 3/0/3 | 2,420 | 1,506 | 672 |
| 670 | 11 | 228 | 6% | 0 | 0/3/3 | 1,084 | 2,615 | 164 |
| 701 | 4 | 74 | 31% | 0 | 3/1/2 | 668 | 2,705 | 573 |
| 705 | 3 | 38 | 8% | 0 | 1/1/4 | 1,029 | 5,571 | 274 |
| 740 | 11 | 54 | 2% | 0 | 3/2/1 | 242 | 1,229 | 4 |
| 772 | 6 | 31 | 25% | 188 | 1/2/3 | 108 | 246 | 40 |
| 774 | 6 | 32 | 25% | 186 | 0/3/3 | 143 | 1,108 | 12 |
| 816 | 9 | 35 | 16% | 2 | 2/3/1 | 169 | 1,839 | 330 |
| 827 | 7 | 54 | 19% | 7 | 0/2/4 | 426 | 1,849 | 83 |
| 829 | 7 | 48 | 23% | 5 | 0/1/5 | 608 | 328 | 83 |
| 830 | 7 | 33 | 22% | 4 | 0/0/6 | 523 | 294 | 34 |
| 854 | 8 | 345 | 7% | 3 | 0/1/5 | 1,581 | 9,624 | 252 |
| 1,039 | 1 | 31 | 14% | 0 | 3/1/2 | 87 | 912 | 8 |
| 1,119 | 6 | 33 | 19% | 1 | 1/3/2 | 57 | 426 | 0 |
| 1,121 | 6 | 33 | 23% | 0 | 0/3/3 | 140 | 71 | 0 |
| 1,152 | 4 | 41 | 28% | 0 | 3/1/2 | 276 | 982 | 47 |
| 1,185 | 6 | 32 | 25% | 10 | 1/2/3 | 295 | 695 | 10 |
| 1,247 | 4 | 55 | 31% | 11 | 3/1/2 | 318 | 1,101 | 170 |
| 1,249 | 4 | 61 | 33% | 9 | 3/0/3 | 514 | 563 | 68 |

The median hand-over's two seconds had 1,506 late accepts. Waiting cost much less. These are the seconds away from any hand-over in which every node led its own two shards:

| The most that a host took, over 2 s | Seconds | Late accepts in the mean second |
|---|---|---|
| Under 20% | 386 | 38 |
| 20% to 30% | 147 | 98 |
| 30% to 40% | 12 | 373 |

The worst such seconds are missing, since they set off hand-overs. Even so, a first hand-over saves about 300 a second at best, and needs five seconds to pay for itself.

- **Seven came as the stealing ended**, in seconds 105, 701, 816, 1,039, 1,119, 1,121 and 1,152. They gained nothing.
- **Four were an heir's own**, in 641, 670, 705 and 854. They followed from earlier ones, and were among the dearest.
- **Six took a node's last shard**, at a loop that was 55% to 62% busy in five of them. The worst minute began so: node 9 led nothing and was half idle, beside two peers that could barely carry three each.
- **Those in 772, 1,185 and 1,247 paid**, and 461 about broke even.

## Why it costs so much

I had blamed the compiler, whose share rises at each hand-over. A build with time stamps showed otherwise. It had three nodes with a shard each, at the fleet's 1,040 orders a second for a shard, and moved one every 6 s.

| Step | In nine hand-overs, ms |
|---|---|
| The old leader drains, and the heir is elected | 14 to 22 |
| The heir builds its services | 5 to 9 |
| It reads the [log of slots](slot-log.md) | 18 to 122 |
| It puts the calls in flight back into their queues | 6 to 29 |
| The heir's longest turn, with the seal that may follow | 40 to 211 |
| The slowest accept | 67 to 335 |

The heir does all that in one turn of its loop, so its own shards wait too. The log holds every change of the last seconds, mostly of orders that have ended. Items had no length, so each had to be decoded in full, by code that runs too seldom to be optimized.
The seal then took the calls out of the queues again, logged every slot anew, and spilled to disk those for which the gate had no permit just then.

## Making it cheap

| Option | Why, or why not |
|---|---|
| The old leader logs every slot anew, which trims the log | It needs no new format. But it sends half a megabyte over a link that may be the trouble, and a failover gains nothing |
| Followers keep the slots as they go | Every order would be decoded twice more, for the sake of a rare event |
| **Each item has its length, and only live slots are decoded** | Chosen. It costs an item one or two bytes and a short copy, which I did not time |
| **Recovered calls arrive as new ones do, 64 KiB of them in each entry** | Chosen too. They write no row, and stay within the gate's burst |

Only the last two were built. A slot that is already in the present format is also no longer logged anew. Each row is one run of nine hand-overs, on a machine whose other cores were busy. The figures are the median and the greatest.

| Build | Reading the log, ms | Requeueing | The heir's longest turn | That second's accept p99 | Its slowest accept |
|---|---|---|---|---|---|
| Before | 34, 122 | 9, 29 | 59, 211 | 85, 309 | 110, 335 |
| With lengths, and no new images | 3, 7 | 2, 15 | 15, 44 | 28, 51 | 53, 95 |
| Also with calls resumed in batches | 3, 10 | 0, 1 | 11, 43 | 22, 38 | 37, 73 |

A second without a hand-over had a p99 of about 20 ms. The floor for the shard's own requests is the election's 15 ms. The longest turns were each node's first, with the compiler's wrong guesses on top.
Two slow seconds were not traced. One reached 125 ms just after a hand-over of the last run, and one 350 ms at a hand-over after the second run's load had ended.

## Making it rarer

The old rules took every delay over 30 ms alike. But a slow disk, a slow link or a long stall holds up a node's last shard as much as its first, while a queue for the CPU shrinks with each shard that leaves, and grows at the heir.
So the load monitor now also reports the delay of single turns and syncs. If that and the link's are within 20 ms together, and the whole is under 75, the node is *only short of CPU*, and two rules apply:

- It waits until it has been slow for 5 s, and for as long after it has given or inherited a shard. That is about when waiting has cost as much as a hand-over did.
- It gives only to an heir that will still be ten points less busy than it is itself.

I first meant to apply both to any slight delay. But a node that stands still for 30 ms at a time is no busier than its peers once half of its shards are gone, and would keep the rest.

In `SickNodeTest` a node that loses a quarter of its core in small slices gave three of four groups away within 4 s, and then the last. It now gives none in those 4 s, and keeps at least two. **That is the only test of these rules so far.**
I assume that the fleet's hosts steal in slices of under 20 ms, which its logs could not show. The line that announces a hand-over now has that figure. The 5 s also come from the old price of a hand-over, and may now be too long.

## The sick nodes again

These are single runs of `bench/sick-node`, with 24 shards at 6,250 orders a second. **They do not show that the limits still hold**, since the load itself ran late in most of them.

| Fault | Build | The median second's p99, ms | Slowest accept, s | Undecided | The load's own lag, ms |
|---|---|---|---|---|---|
| A quarter of a core | Before | 30 | 0.6 | 0 | 8 |
| | After | 31 | 0.5 | 0 | 8 |
| Stopped for 30 ms in every 90 | Before | 44 | 0.5 | 0 | 10, and up to 111 |
| | After | 67 | 0.9 | 0 | 12, and up to 373 |
| | After | 815 | 9.8 | 0 | 202 |
| Links delayed by 50 ms | After | 56 | 1.6 | 0 | 11 |
| Syncs of 80 ms | After | 4,391 | 8.8 | 0 | 606 |
| Killed | After | 836 | 9.8 | 0 | 60 |
| The drain of a 40 s outage | After | 89 | 0.4 | 0 | 31 |
| Half of 5,000 a second on one shard, from a cold start | After | 50 | 11 | 569 | 14, and up to 424 |

During the three rows over 800 ms, the host was taking 30% to 47% of other cores of the same machine. That probably explains them, but the old build was not run beside them. With the stops of 30 ms, the first hand-overs came at the same intervals in both builds.
`verify` was run for the hot shard and for the run that gave the first two rows marked "After", and passed. The drain moved no shard.

The bad runs did show an older fault. A node with a grave delay counted as sick, and not as loaded, if its loop was at most 60% busy. One that sheds orders can be, so at 58% and 59% nodes gave 11 and 12 groups to one peer, and twice passed the hot shard on.
A delay that is mostly a queue now counts as load too. `SickNodeTest` has the case, which has not been run again on real processes.
