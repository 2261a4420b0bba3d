# Making a week of orders in minutes

Filling a week through the API takes 20 hours of 60 cores. `bench/aged/run make` writes the sealed files directly, with the product's own writer, from the orders of a short real sale.

| Choice | Why |
|---|---|
| The load's own customers own the orders, 45 each | The first tool gave them to other customers, so the load's lists stayed nearly empty. A smaller store has fewer customers, and not fewer orders for each |
| A customer's orders in a period depend only on its number | Each period and table is written on its own thread, and both tables agree without sharing anything |
| Seven final runs and twelve hourly ones | That is the average shape of a store. For release 0.5.0 it writes twelve ordinary files |
| Replicas share the files as hard links | Three full-sized replicas take the disk of one. They also share the page cache, so the measures of cold reads evict it |
| `verify --accepted-from` ends each list at the first old order | No ledger knows those orders. The tool checks them itself: all orders of 200 customers, one key of each, and the count and total of one minute's export |

The shard's count of accepted orders is raised too, since the archive's sweep sizes its steps by it. That count is a row, so the nodes are killed once their checkpoints have caught up. A clean stop elects new leaders, which write the row again.

## What the first runs showed

One node with one shard of 76 million orders took 309 s to make on three busy cores, of which about 100 were the first sale. [The manual](../docs/performance.md#a-week-of-stored-orders) has the figures. These are the worse runs.

| Run | Result |
|---|---|
| `flash` at 2,000 orders a second, 30 s after a cold start on one core | The node was overloaded: an accept p99 of 10 s, and 1,264 of 60,000 orders not accepted. The small store was not tried at that rate |
| The first of two sales at 1,000 a second, while the JVM was still compiling | 593 µs an order with a week, 434 with a million orders, and 626 on 0.5.0. The accepts' p99 was 545, 557 and 881 ms |
| The loop's own reads from the disk | 480 KiB for 4,000 orders and 1,000 lists, and 17 MiB for an export. The goal is none. The tool evicts pages between a check and its read, and the kernel charges reading ahead to the loop, so these may not be waits |
| The soak run, for ten days, beside two builds on three cores | `verify` passed on 87,206 orders, through five kills of which two lost a disk. Purges were late, and archiving gave way for good, so the rows grew from 27 to 48 MB and the run failed before its restore. Archiving no longer gives way once it is late |
| The soak run again, on cores that were as busy | It was falling behind in the same way, and was stopped after five days |

## Why the soak run fell behind

It was neither the cores nor the design of sealing, but mostly the scale. I ran it alone on three cores, once keys expired in place, and watched the threads.

| | Rows of node 0 on days 5 to 10 | The oldest last purge, as a share of `erase-within` | Merges' CPU on all three nodes | A wiped node's two shards |
|---|---|---|---|---|
| Files of 8 KB | 16 to 21 MB, and rising | 2.8 | Up to 71% of a core | 63 s |
| Files of at least 128 KiB, and purges that end with a seal | 11 to 14 MB, and level | 0.73 at the days' ends. One node logged a late purge once between them | Up to 15% in the first five days | 6 s |

- **The cores had time to spare,** and the merge thread was the limit. In 14 dumps of it, 11 were in a sync or an open of a file. The soak scales a cut down to 48 KB, and so a sealed file to 8 KB, but a file costs four syncs at any size. A file now has at least 128 KiB, which a real cut never comes near. So the soak has fewer files in a run than a real shard.
- **A purge could starve.** It counted only a merge that took every file, and seals go first. So while cuts queued, no purge ended, although each seal prunes just as well. A seal that takes all the files that the purge had found now ends it. On a real node that needs seals slower than an hour's orders, as on a very slow disk.

I changed both at once, and don't know what each gains alone. The first of these runs already met the soak's conditions, restore included, since those did not look at purges. It now fails if one is late at the end of a day.

## Separate machines

`bench/aged/run fill` ages the folders of one machine, from a file of model orders and the time at which the week ends. Nothing else enters the files, so three nodes that were filled one by one had the same, and `verify` passed on a later sale.
It leaves the count of accepted orders alone, since the replicas of a cluster that was killed have checkpointed that row at different entries.

## Where a list's time goes

Two nodes took turns on one core, at 1,000 orders a second. With 76 million orders an order cost 497, 422 and 414 µs, and with a million 352, 345 and 366. That is 20% more by the medians, where the first runs had 47% and the goal is 10%.
The loop's part was the same in both, 285 to 293 µs against 269 to 306. The large store was cold at first and grew warmer, which a node with 4 GiB would not, so the first pair's 41% may be nearer the truth there.
The sales that came straight after the starts are left out: they cost 1,088 and 1,307 µs, with the lists' p99 at 3.2 and 1.0 s, while the JVMs compiled.

A profile of the full-sized shard put 32% of the node's CPU in lists, although there are only three for ten orders:

| Share of the node's CPU | For |
|---|---|
| 10% | The kernel's cold reads, about seven a page, off the loop |
| 9% | Asking for, reading, checking and unpacking blocks on the loop, mostly those that a reader had just unpacked |
| 13% | Filters and indexes that are not in the CPU's cache, the merge of the runs, and decoding the orders |

`RecentBlocks` hands the readers' blocks to the loop. In one profile each, lists fell from 24% to 20% of the loop's time. Whole sales did not show that above their noise: 535, 503 and 464 µs an order before, and 504, 424 and 475 after, not in alternation.
The cold reads alone are more than the goal allows, so only fewer runs for a page can reach it.

## Open files

A sealed file that has not been read lately gives up its descriptor and mapping, once a node has 16,384. I first meant to close whole files, but those can be closed only while no read and no merge is under way, and opening one reads its index again.
The bound therefore lies below that, in the file's handle. An open file's checksums and tickets stay in the heap until a seal finds it idle.

## A rebuild held itself back

A cold rebuild ran at 110 to 120 MiB a second, and I blamed the source's disk. Checking the next file while one is sent (check-the-next-sealed-file-ahead.patch, among the unfinished experiments) gave 27, 22 and 25 s against 22, 24 and 26, which is nothing.
The reader's loop was awake for 47% of the time, on a core that it shared with its compilers and the writing thread. The pace falls from a share of 30%, so the copy was giving way to itself.
A node whose groups log almost nothing now allows 30% more, and the reader makes one copy less of each chunk. In alternating runs 2,531 MiB took 16, 16 and 16 s, against 23, 22 and 21. The saved copy by itself was part of the first trial, and showed no gain.

## The start

A start seemed 2 to 3 s slower than on 0.5.0, with or without old orders. A lone node opens its stores 2.3 s after it was launched, and is ready 4.6 s later. Every start of a lone node is a cold start, which now waits until its witnesses have shown that no other copy runs.
One of three nodes with 16 million orders was ready in 3.7 to 7.1 s, on one busy core. I changed nothing.

## The tester's case of a week's indexes

A model tester showed that a node of 0.5.0 with a week's indexes needed over 3 GiB. That script no longer ran, so I adapted a copy. It has the same six shards, 45 million orders in the files of 0.5.0, ten links to each oldest file, and limit of 3,072 MiB.

- Its Java classes pass the new arguments of `SortedFile`, `Manifest` and its entries: an index cache, no cut, and the list of runs. They ask `SealedOrders` whether a model order is finished. Two classes that the case does not use are left out.
- It stops only the node before it adds the orders, and not the simulators. A cold start now waits for them, and without them the node never became ready.
- It prints the files' size, and keeps the node's log.

**It passes.** With 108 files of 66 GiB, the node held 1,016 MiB that the system can't take back.

## The runs of release 0.6.0

The node had one core, and the load and the simulators two others, on a machine whose load average was 60 to 90 on 32 cores. The earlier comparison let the large store grow warm, which flattered it.
`cold_sale` now empties the page cache before each warm-up. After the sales at 1,000 a second the cache held about 700 MiB of the shard's 12.6 GB, which is near the share that a node of 4 GiB has room for with two led shards.

Each cell is CPU an order in µs, and then the p99 of accepts, reads and lists in ms. The first two stores took turns.

| Orders a second | A week | A million orders | A week on 0.5.0, half an hour later |
|---|---|---|---|
| 1,000, just after the start | 443: 28, 26, 34 | 324: 30, 32, 32 | 490: 32, 34, 51 |
| 1,000 | 331: 29, 31, 39 | 232: 27, 26, 27 | 468: 28, 28, 50 |
| 1,000 | 305: 30, 33, 40 | 240: 34, 42, 46 | 370: 23, 22, 34 |
| 1,000 | 290: 46, 49, 72 | 230: 24, 24, 25 | 414: 26, 25, 39 |
| 2,083 | 246: 43, 154, 167 | 161: 28, 32, 35 | 275: 37, 62, 74 |
| 2,083 | 266: 29, 33, 41 | 150: 27, 29, 30 | 368: 39, 43, 95 |
| 2,083 | 273: 40, 72, 86 | 159: 32, 99, 112 | 297: 53, 162, 187 |

The small store took 202 µs at 1,000 a second between the runs of 0.5.0, so the machine was no slower by then. At both rates the threads beside the loop take about 85 µs more for each order than in the small store.
That cost does not shrink with the rate as the loop's does, so the miss grows from 31% to 67%.

### A machine of 4 GiB

No limit on a process's memory was to be had that also counts its page cache. So the shard's folder was copied into a disk image, and the node ran under QEMU's software emulation with `-m 4096` and `-XX:+AlwaysPreTouch`. The load and the simulators stayed outside.

It was ready after about a minute. It took 40 s at 20 orders a second and 180 s at 50, with an accept p99 of over 3 s. Four clients listed pages of 100 meanwhile, and 11 of their 553 requests failed, for a reason that I did not record. An export of one minute took 51 s.
The node's anonymous memory rose from 1,712 to 1,815 MiB, of which indexes were 65. The page cache reached only 960 MiB, so the kernel never had to take a page back. `verify` was not run on these orders, since it reads every earlier one too.
This shows that the node fits, and nothing about its speed.

## Where to go on

1. Run `bench/aged/run soak D` for more days, and with larger cuts on more cores.
2. Measure `sale` at 6,250 orders a second on three pinned nodes with three full shards, in a memory limit of 4 GiB. Only an emulated node has been run in one.
3. Make a page read fewer runs, as by merging each four hourly ones. That costs a further write of each order.
4. Run `measure D backup` through a gathering, and `restore_early` at the full size. Time an export on twelve nodes.
