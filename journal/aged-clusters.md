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

## Why the soak run fell behind

It was neither the cores nor the design of sealing, but mostly the scale. I ran it alone on three cores, once keys expired in place, and watched the threads.

| | Rows of node 0 on days 5 to 10 | The oldest last purge, as a share of `erase-within` | Merges' CPU on all three nodes | A wiped node's two shards |
|---|---|---|---|---|
| Files of 8 KB | 16 to 21 MB, and rising | 2.8 | Up to 71% of a core | 63 s |
| Files of at least 128 KiB, and purges that end with a seal | 11 to 14 MB, and level | 0.73 at the days' ends. One node logged a late purge once between them | Up to 15% in the first five days | 6 s |

- **The cores had time to spare,** and the merge thread was the limit. In 14 dumps of it, 11 were in a sync or an open of a file. The soak scales a cut down to 48 KB, and so a sealed file to 8 KB, but a file costs four syncs at any size. A file now has at least 128 KiB, which a real cut never comes near. So the soak has fewer files in a run than a real shard.
- **A purge could starve.** It counted only a merge that took every file, and seals go first. So while cuts queued, no purge ended, although each seal prunes just as well. A seal that takes all the files that the purge had found now ends it. On a real node that needs seals slower than an hour's orders, as on a very slow disk.

I changed both at once, and don't know what each gains alone. The first of these runs already met the soak's conditions, restore included, since those did not look at purges. It now fails if one is late at the end of a day.

## Where to go on

1. Run `bench/aged/run soak D` for more days, and with larger cuts on more cores.
2. Measure `sale` at 6,250 orders a second on three pinned nodes with three full shards, in a memory limit of 4 GiB. No node has been run in a container's limit yet.
3. Run `measure D backup restore`, which has never been run to its end, with `-Dlarkspur.cutBytes` scaled to the load. Time an export on twelve nodes.
4. Let [a restore](incremental-bases.md#what-is-left) open before its sealed files are back.
