# One cache for all indexes

## The problem

Release 0.5.0 kept every index in memory, at 8.5 bytes an order, and a node with 4 GiB was killed after five days of normal load. The first fix left the indexes of files over 512 MiB on disk, and kept 64 pages for the whole process.
That bounded the large files, but not the number of small ones. And each probe of a filter then cost two system calls, a checksum of 4 KiB and two allocations. A key that is not a UUIDv7 probes about 19 [sealed runs](sealed-files.md).

The heap was 1,536 MiB whatever the machine had. In a container of 1.5 GiB the kernel ended the node without a word.

## The options

They were compared by argument.

| Option | Verdict |
|---|---|
| Map the files, and let the kernel's cache be the cache | No copy and no budget to choose. But the loop can't tell that a page is absent without `mincore` on each probe, and a page that is damaged after its first check would hide a key |
| Pages on the heap, in Caffeine | The collector copies each page once or twice, in pauses that the launcher works to keep near 10 ms. The heap would also have to grow by the budget |
| Pages outside the heap, under a lock | A merge's thread runs at low priority, and the loop would wait for it while it is descheduled |
| **Pages outside the heap, read without a lock** | Chosen |

Each index has a table with a ticket for each cached page. A ticket names a slot, and is never issued twice. A reader takes the ticket, reads the slot, and looks at the ticket again, as with a sequence lock. Only a miss takes the lock.
Pages count from the start of their index and not of the file, so no group of a filter lies in two, and a hit allocates nothing. The clock algorithm replaces pages. A new page is unmarked, so a merge that reads each page once does not push the others out.

Small files still keep their whole indexes, so an empty store's path is as it was. They draw on an eighth of the budget, and are paged like the others once that is used up.

## Sizing

A node is one core, so more than 1,536 MiB of heap gains nothing, and `up` runs a dozen nodes on one laptop. The heap therefore only shrinks. The JVM's own `MaxRAMPercentage` and `ErgoHeapSizeLimit` do that, and know of containers, so the launcher reads no cgroup.
The share is 40% and not 37.5%, because a machine that is sold with 4 GiB shows about 3.8.

The cache gets a quarter of what the JVM leaves, which is 480 MiB of 4 GiB. That holds the key filters of a week's orders in two led shards, which take 304 MB, with all block indexes. A follower opens no sealed file.

## What is left

- A miss takes the cache's lock for a copy of 4 KiB, so the loop can wait for a descheduled merge then.
- Each open file keeps 12 bytes on the heap for each page of its index, and each cached page about 24. That is 5 MB for a week.
