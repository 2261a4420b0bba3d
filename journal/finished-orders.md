# Where finished orders are kept

## The problem

An order may cost three nodes about 120 µs, and on full stores RocksDB's checkpoints, merges and reads took over 25 of them. A sale leaves
7.5 million orders on a node with one core, 4 GiB of memory and 8 GiB of disk, and a second sale may follow.

`GrowthBench` gives one shard's leader and follower the writes and reads of `flash` for two sales, which is 2.5 million orders. All figures are from
a shared machine, where like runs differ by a tenth or more, and are µs of CPU an order for three replicas unless they say otherwise.

## Four designs

One run each, side by side, with every file in the page cache. [The losers](../experiments/finished-orders/README.md) are kept.

| | RocksDB as released | RocksDB, tuned | **Sorted files** | Append-only segments |
|---|---|---|---|---|
| Checkpoints | 8.7 | 7.4 | 4.7 | 3.6 |
| Merges, with the JVM's own threads | 11.2 | 6.3 | 4.4 | 0.4 |
| Lists | 6.6 | 6.0 | 3.4 | 2.4 |
| Look-ups of keys | 0.8 | 0.6 | 1.7 | 0.6 |
| Sum | 27.2 | 20.3 | 14.2 | 7.0 |
| The sum in other runs | 29.2, 29.1 | 20.5, 21.9 | 15.1, 15.4 (1) | |
| Disk, bytes an order | 189 | 192 | 190 | 274 |
| Index in memory, bytes an order | | | 9, outside the heap | 20, in the heap |
| One list with an empty page cache, µs: mean and p99 | | 208, 1,136 | 230, 1,093 | 348, 2,542 |

(1) The first of these was before the filters were prefetched.

**Segments are the cheapest in CPU, by 7 µs, and were not chosen.** Two sales would take 4.1 GB of a node's disk against 2.9, so more lists would miss the
page cache, and a miss stops the loop over twice as long at the 99th percentile. They also can't delete, free space or scan in order, all of which
the archive and the queues need, so a second engine would have had to stay beside them. Their figure leaves out checksums and recovery.

**Sorted files** are what RocksDB did for us, without what we never used: no sequence numbers, memtable, block cache or levels. A checkpoint is one file
of LZ4 blocks, each file has a Bloom filter of keys and prefixes, and a manifest names the files. The price is about 1,600 lines of our own that can lose data.
So the engine is written against `Disk`, and a test cuts the power before each of its changes in turn. It also passed 60 seeds of the simulation, once, in the
place of that simulation's stand-in.

In three real nodes under `flash` at 6,250 orders/s, on stores too young to merge, stored orders took 5.5 and 6.3 µs of 268 and 248. Sorting them counts as rows in memory there.

## What each change gained alone

| In RocksDB | Gain |
|---|---|
| A filter of prefixes in the heap | 1.3 to 1.5 on lists. Building it by reading the table cost about half of that |
| Slices in the place of arrays, for the file writer | About 0.6 in a profile, and lost in the noise of whole runs |
| Overlapping the cache misses of a checkpoint's rows | 0.2 to 1.3. Kept |
| Merging at 8, 16, 24 and 40 runs | Merges and lists together: 17.5, 12.3, 14.8, 11.5. At 40, lists took 12.5 of the loop's time by the end |
| No compression | About 1.5, for 277 bytes an order |
| Blocks of 2 KiB, faster LZ4, not filling the block cache | Nothing that could be told from noise |

| In sorted files | Gain |
|---|---|
| LZ4's native code, against its Java | 2 on checkpoints, and 3 or more on merges |
| Prefetching all files' filters before asking any | 0.5. I had expected 1.5, and guess that the rest is misses of address translation |
| Merging when the newer files are 11, 17 and 34 times an older one | Merges, lists and keys together: 10.2, 10.3, 11.2. The first also has the fewest files to read from a disk |
| Blocks of 2 KiB | Nothing |

I had guessed that tuning would halve RocksDB's cost. It saved a quarter: each rewrite of an order cost about 6 µs whatever the options, and each run that was not merged made lists dearer.

## Rows in memory

An open order's rows have keys of a table's byte and an int. Their hash is now a permutation of that int, and a row's number says whether it is new, so
replacing one no longer reads it. References that had not changed are no longer stored again, since the collector's barrier waits for all earlier writes.
Together these took an order's ten writes from 6.1 to 4.8 µs in the benchmark. In real nodes all work on rows in memory went from 22.4 to 19.5 µs, while the
other parts fell by 7% on their own. What is left is mostly one miss in a hash table for each write.

## What remains

- A read that misses the page cache stopped the loop, until [shoppers' reads were taken off it](uncached-reads.md).
- Indexes grow with the stores: 130 MB for a node's 15 million orders.
- Converting a shard of 2.5 million orders from RocksDB took 10 s, and a node converts its shards in turn. A cluster of release 0.1.0 that was killed after
  105,000 orders passed `verify` once converted.
- A store is no longer merged whole once a day, so up to a fifth of its rows can be dead until more are deleted or written.
