# Leaving large files' indexes on disk

**The problem.** Every sorted file's index was kept in native memory, at about 8.5 bytes an order. A model tester aged one node to 438 million orders, which is a week of normal load on twelve nodes. Its indexes took 3,536 MiB, so a 4 GiB node was killed at each start and logged nothing.

**The change.** The index of a file over 512 MiB stays in the file, and is read in pages of 4 KiB through the system's cache. Each page's checksum is noted at the start, while the whole index is known to be sound. Without that, later damage to a filter would say that a key is absent, and its order could be made twice.

| The tester's single runs | In memory | Paged |
|---|---|---|
| Native memory at 438 million orders | 3,536 MiB | 14 MiB |
| Disk reads for a new order, with a cold cache | 0.014 | 1.0 |
| Disk reads for a page of 20 orders | 2.6 | 5.7 |

The format is unchanged. A start still reads every index once, and a cold filter now costs a new order a read, which the loop does not wait for.

**Test.** `PagedIndexTest`.
