# Rows in memory, in front of RocksDB

An order makes about 35 writes and leaves two rows. The rest are deleted within seconds, and should cost RocksDB nothing.

## Checkpoints that wait

Recent effects stay in memory, and a row that is inserted and deleted there leaves no tombstone. But a plain checkpoint still
writes every order in flight at that moment, and the next one writes its tombstones. So a checkpoint freezes its rows, waits
2.5 s, and leaves out those that were deleted meanwhile. It then lacks rows that existed at its position, which is safe: the
deletes are committed, effects never read, and only a leader that has applied everything serves reads.

Tables are hash maps. One gets a sorted index at its first scan, so followers never pay for order. A leader also remembers the
ranges that scans found empty, or taking from the front of a queue would walk all its tombstones each time.

## Objects were the wrong guess

The first version kept rows in `HashMap`s, at six objects a row. Rows live just long enough to be copied and promoted, which is a
collector's worst case. With the serial collector, pauses were 138 to 210 ms on an overloaded host, and G1 did not cure it.
Rows were moved into byte arrays, with free lists, under an open-addressed `long[]`.

[The two ran side by side](../experiments/stores/README.md), with the node's G1 settings: three nodes on one core each, every one
applying 6,000 orders/s. These are node 0's figures after a minute, on a host with a load of 19 to 28.

| | Objects | Arrays |
|---|---|---|
| Collector's threads, % of the core | 20.6 | 0.6 |
| Loop, % of the core | 31.6 | 33.2 |
| Last 30 young pauses: median, worst | 82 ms, 108 ms | 8 ms, 20 ms |
| Commit p99, in four windows of 5 s | 110 to 153 ms | 23 to 39 ms |
| Resident memory, with a 1.5 GiB heap | 1.0 GiB | 1.3 GiB |

With arrays the live heap was 90 MiB. Writing checkpoints took 2.6% of the core and RocksDB's flushes 0.8%. After 162,000 orders
of 214 random bytes each, a store took 220 bytes an order, not counting the last few seconds, which were still in memory. What
a store of millions costs is in [compaction](compaction.md).

## Storing each write once

A profile of `flash` at 3,000 orders/s gave 102 of 565 µs an order to rows in memory, nearly all of it waiting for cache misses.
A leader stored a write in a draft layer, stored it again at commit, and then removed it from the draft. A follower decoded each
entry into objects. And each table's array was grown again after every checkpoint, which took 12 µs.

| Step | What the profile showed |
|---|---|
| The leader writes into the recent rows, with an undo list. Followers store 128 KiB of entries at a time, from their bytes. Pages replace the growing arrays | 127 to 76 µs, with 6 shards |
| Freeing a block no longer reads it, and the undo list is two arrays and not linked objects | Committing fell from 7 to 0.6 µs, over runs that also had fewer writes. The arrays made writing about 2 µs dearer |
| Transparent huge pages | 74 to 57 µs, with 24 shards, in one run each |
| Failed: reading a batch's slots and rows ahead, so that the misses overlap | 15.6 and 16.0 µs. Replaying a recorded log took 104 to 215 ns an effect without it, and 131 to 350 with it |

A checkpoint must not see uncommitted writes. Versioned rows would handle that, at a cost on every write. Instead the draft is
taken back, the checkpoint takes its step, and the draft is applied again: twice a checkpoint, for a few entries. Rebuilding the
rows from the log when a term is lost would need no undo list, but would load a node just when it is in trouble. Neither
alternative was built.

## Where it ended

The same build with the old storage and the new, one run each, alternating, on a host with a load of 18 to 40. Three nodes had a core
each. Figures are µs of CPU an order for all replicas, from 40 s of one node's profile.

| | Rows in memory | RocksDB reads | Checkpoints and compaction | Sum |
|---|---|---|---|---|
| `flash`, 3,000/s, 3 shards | 78 → 45 | 34 → 18 | 21 → 4 | 132 → 67 |
| `flash`, 3,000/s, 24 shards | 115 → 50 | 52 → 24 | 22 → 6 | 188 → 79 |
| `plain`, 5,000/s, 24 shards | 73 → 30 | 21 → 1 | 15 → 6 | 109 → 37 |

The new stores were too young to compact. On full ones that adds about 11 µs. The goal was a third, and only `plain` came near it.
Accept p99 went from 281 to 55 ms and from 65 to 42 ms in the last two rows, but from 62 to 377 ms in the first, where the load
itself sent late by 167 ms.

What is left is about 25 writes an order on each of three replicas, at 0.3 to 0.6 µs each, and a leader's reads. It will fall
only with the number of writes.
