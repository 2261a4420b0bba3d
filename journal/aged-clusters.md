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

Lists read one block from each run, and each miss made a trip to the readers and began the list again. That is my guess at why an order costs 47% more than on a small store. It was not profiled, and the figures are from before lists fetched their blocks in one trip.

## Where to go on

1. Run `bench/aged/run soak D` on six free cores. If the rows still grow, look at the purges first.
2. Measure `sale` at 6,250 orders a second on three pinned nodes with three full shards, in a memory limit of 4 GiB. No node has been run in a container's limit yet.
3. Run `measure D backup restore`, which has never been run to its end, with `-Dlarkspur.cutBytes` scaled to the load. Time an export on twelve nodes.
4. Let [a restore](incremental-bases.md#what-is-left) open before its sealed files are back.
