# What rows cost, and what a whole sale adds

## The problem

Of the 206 µs that a `flash` order cost three nodes, rows in memory took 16.7, replication 13.2 and stored orders 7.0. Their budgets are 5, 5 and 4. All figures here are µs of CPU an order
for three replicas, on a shared virtual AMD EPYC where like runs differ by a tenth or more.

An order leaves two rows of 239 bytes together, in three writes. With random keys each write misses the cache about once, and an order's reads about ten times. At about 0.2 µs a miss,
the floor for rows in memory is near 4 µs.

## Writes

Slots now reach the store as one row for each entry, which took an order from ten writes to under five. An effect that appends to a row was the other way. It was ruled out,
because a checkpoint may lack rows only as long as no effect depends on what it overwrites.

I then guessed that what was left was waiting for memory, and that followers no longer had a reason to gather 512 KiB of entries. So I had them store each entry at once, with all its
hash slots fetched ahead, and had the leader put off its writes until the next read for the same purpose. In `GrowthBench` that saved 0.2 and 0.3 µs.

Real nodes disagreed. A patch (`experiments/storing-rows/four-ways.patch`) to 5b7ff1a6 switches between four ways every 0.7 s inside one run, and times only the store. The run had one shard at 500 orders/s,
with all processes on two cores, so caches were colder than on a core of one's own. These are means of the last five spans of 28 s.

| ns for each byte of the log | Plain | Fetched ahead |
|---|---|---|
| A follower stores each entry as it comes | 4.7 | 4.7 |
| A follower gathers 64 KiB | **2.7** | 2.8 |
| The leader's writes and keyed reads | **12.9** | 12.6 |
| The same, if a read stores the waiting writes only when they may hold its key | | 11.9 |

So fetching ahead gains nothing, for the second time, and it was taken out again. Gathering nearly halves a follower's cost, probably because the code is cold too, which a benchmark that does
nothing else can't show. It came back at an eighth of the size, so that it holds the loop for a fifth of a millisecond. The last row was too small a gain for its code.

## Checkpoints and reads

| Change | Part | Before | After | Measured in |
|---|---|---|---|---|
| Rows in memory keep the files' encoding, so a checkpoint makes no objects | Checkpoints | 5.4 | 4.6 | `GrowthBench` |
| A checkpoint is not compressed while the disk has ample room | Checkpoints | 4.6 | 3.1 | `GrowthBench` |
| A read skips tables that no file has, and sieves the files once | Look-ups of keys | 2.2 | 1.5 | `GrowthBench` |
| The needs of a disk with ample room are added up once a second | `DiskPressure` | 1.3 | 0.4 | Profiles of three nodes, and of six |

Real orders compress badly. LZ4 takes a finished row from 198 to 152 bytes in 0.55 µs, and its key from 41 to 38 in 0.1. With an acceleration of 4 the row keeps 170 bytes, for 0.31 µs.
A sale merges each checkpoint within eight minutes, and compresses it again. So the first compression is now left out, and the disk holds up to a ninth more after one sale.

Two things failed:

- **Looking at the disk only once a second** stopped a node in `FullDiskTest`, where another program takes all the room at once. The free room is still read at each pulse.
- **Huge pages for the files' filters**, through glibc's tunables, changed nothing.

## A whole sale

A window of 20 s sees no merge and few files. `GrowthBench` gave one shard the 2.5 million orders of two sales, with every file in memory. The first row includes the JVM's warm-up.

| Orders so far | Writes | Keys | Reads | Lists | Checkpoints | Merges | Files | Bytes an order |
|---|---|---|---|---|---|---|---|---|
| 0.6 million | 5.1 | 1.9 | 0.9 | 3.7 | 4.3 | 3.7 | 6 | 214 |
| 1.25 million | 3.2 | 1.5 | 0.7 | 2.9 | 3.6 | 4.1 | 11 | 211 |
| 1.9 million | 3.2 | 1.7 | 0.7 | 3.9 | 3.7 | 7.5 | 6 | 195 |
| 2.5 million | 3.0 | 1.8 | 0.6 | 4.7 | 3.4 | 3.8 | 11 | 199 |

So a sale adds about 5 µs to what the window shows, mostly in merges, which write a row once more at most. Six such replicas come to 1.6 GB after one sale, beside 1 GiB of log.
Their indexes take about 70 MB, at the 9 bytes an order that were [measured earlier](finished-orders.md). Neither is near a node's limits. Larger checkpoints would spare the merges, but the heap has no room for them.

## Replication and its bytes

Replication's cost is for each message, and is spread thinly: about 4 µs in MicroRaft, 3 in Protocol Buffers and frames, and 1 in copies of entries. Only the pulse was made cheaper.

With six orders in an entry, the log has 820 bytes an order: 478 of slots, 254 of the order's two rows, 42 of its key and 46 of headers. LZ4 leaves 66% of such entries,
and would cost about 4 µs. That pays only where a byte costs its two ends together over 7 ns, so it [still](sizes.md#lz4-for-entries-measured-not-built) isn't built.

## Where it ended

Each row is one profiled run of `bench/cost` at 6,250 orders/s, with no rehearsal. They were an hour and a half apart on a busy machine, and much else had changed in between, so they show only a direction.

| | Rows in memory | Stored orders | Replication | The whole order |
|---|---|---|---|---|
| Before | 16.7 | 7.0 | 13.2 | 206 |
| After | 13.5 | 3.9 | 16.3 | 222 |
| Budget | 5 | 4 | 5 | |

Stored orders meet their budget only until merges begin. The other two miss it by far, and the rise in replication was not traced.
