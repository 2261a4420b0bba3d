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
Rows now sit in one byte array for each table, with free lists, under an open-addressed `long[]`.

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
of 214 random bytes each, a store took 220 bytes an order, not counting the last few seconds, which were still in memory. No run
was long enough to show the cost of compacting a store of millions.
