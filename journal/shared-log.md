# One log and one fsync for all groups

A node has a dozen replicas or more and one core, so they must share an fsync. That left two questions: what to keep the log in,
and how to share a sync that MicroRaft expects each group to make for itself.

## RocksDB or our own file

RocksDB is already here, and would have spared us a recovery routine. [The experiment](../experiments/shared-log/README.md) gave
it its cheapest settings: recycled write-ahead logs, no compression, and old files dropped without compaction. Each tick is twelve
entries and a sync. The two ran side by side on one core each, twice, on a host with a load of about 28.

| Entry | Log | CPU µs a tick | p50 µs | p99 ms | Worst ms |
|---|---|---|---|---|---|
| 1,000 bytes | File | 334, 280 | 528, 374 | 6.9, 4.0 | 20, 18 |
| | RocksDB | 358, 332 | 538, 451 | 7.2, 3.9 | 95, 25 |
| 10,000 bytes, about the peak | File | 466, 428 | 695, 536 | 8.0, 6.8 | 24, 44 |
| | RocksDB | 716, 666 | 917, 750 | 8.4, 7.9 | 26, 25 |

With small entries there is little in it. At the peak the file takes 35% less CPU, which at 250 ticks a second is 6% of the core,
and the tails are alike. RocksDB also writes each byte twice, and its way of dropping old files knows nothing of checkpoints, so a
real one would cost more. The win is smaller than we expected. We kept the file for that 6%, and because the simulation can tear
and recover the real log, where RocksDB's would have to be faked.

## Sharing the sync

MicroRaft is told that every write is durable at once. In each tick we seal entries, sync, and only then hand every Raft message
to the network, so nothing leaves that the node could forget. A replica applies only what it has synced, which covers a group of
one. A leader could send entries while it syncs, as the first experiment did, but that takes a second packet to each peer.

The simulation cuts the power in the middle of writes, on all nodes at once, and keeps random sectors of what was unsynced.
With a disk whose sync takes effect late, the same test reports a missing write.

## Torn or damaged

A frame is synced before the next is written, so only the last can be torn. A bad frame with a good one after it is damage, and
each segment records where the one before it ended. Damage to the very last frame looks like a tear. The
[start gate](start-gate.md) makes that harmless, except to a store with one replica.
