# A continuous backup

A backup used to be a copy of every node's folder. It stopped the shop, and a restore lost the baskets of all later orders. The aim was to lose at most 2 s when
every disk is destroyed, for at most 5% of a sale's CPU, and to have ten million orders back in five minutes. [Fences](fences.md) already keep any restore from
charging twice, so no safety rests on the store.

## What is shipped

The log holds effects, so replaying it runs no rules. A leader passes its committed entries on as opaque bytes, just before it would let them out of the heap.
Replication offers only `LogTail`, `StoreExport` and `RestoredStore`.

| Unit | For | Against |
|---|---|---|
| **A segment for each group and second** | A group's backup moves with its leader, and restores alone onto any node | 24 shards write two million files a day |
| A segment for each node and second | An eighth of the requests on three nodes | A new leader, a deletion and a restore would each have to search every node's files |
| Frequent snapshots | No log to replay | A checkpoint is up to a minute old |

## Who may write where

The first design had one folder for each cold start, shared by its leaders. It fails when a deposed leader, which has fallen behind, begins a new folder just after
its successor has chosen to continue the old one. A restore would then take the stale folder for the latest. So each term writes a *chain* of its own, which names the
chain and segment that it continues. With one writer for each folder, segments can simply be numbered, a missing one shows, and no conditional write is needed.

Every segment carries the chain's whole state, including which base it rests on. A new leader therefore reads one file. It also tells a lost base from one that
was never finished, which a listing can't. The first kind is refused by name, and the second is passed over.

A row of the group lists the fences under which it has shipped, and its last write under each. A chain that goes beyond those closes the shard, unless a recovery has
since raised the timeline. That catches the rollback that no provider can see. A closed group begins no chain, so an old copy can't become the latest backup.

## Services on their own nodes

Their logs end at different moments. The plan was to step back until the inbox marks fit, but an effect can't be undone. The restore goes forward instead, and applies an
entry only once the other groups have what it took from them and what it has receipts for. That reaches the same latest consistent state in one pass.

It follows that `--backup-wait` can't hold only the 202. An order's entry may come after one that took an event whose own entry never reached the store, and the restore would
drop both. So with that option, deliveries and receipts between groups wait too. Holding everything that leaves a leader would have been simpler, but reads would then fail with the store.

## The key

A separate key would be one more secret to lose, and `--backup` alone should work. So files are encrypted under the cluster secret, with a key for each file's name. `up` draws that
secret itself, and says to copy it elsewhere. A checksum outside the cipher tells damage from a wrong secret. The restored cluster's id is a digest of where each group's backup ends.
Machines can therefore restore separately, and refuse each other if the store changed in between.

## Cost

`bench/cost` ran three nodes of one core at 6,250 orders a second, with the store in memory. Shares are of one node's CPU in a profile of 120 s.

| Part | First version | Now | The change |
|---|---|---|---|
| Encrypting segments | 4.4% | 0.1% | Pieces of 1 KiB |
| Compressing segments | 2.7% | 2.5% | |
| Bases | 4.8%, of which 2.3% encrypting | 0.8% | The same pieces. A base is due at eight times its size in log, not at twice, and is not compressed again |
| All of the backup | 14.4% | 4.2% | |

We had taken AES-GCM to be free. The JVM uses the processor's instructions only in code that it has fully compiled, and one large call a second never gets there. In a
benchmark a file took 32 ns a byte whole or in pieces of 16 KiB, and 2 ns in pieces of 1 KiB. ChaCha20-Poly1305 took 5.5 ns whole. The first version saturated the nodes, and that sale failed.

Zstandard at level 1 took 6 ns a byte and left 41%. LZ4 took 4.4 ns and left 57%, which was not worth the storage. An order takes about 490 bytes of log in the store.

The second sale held by `bench/cost`'s measure, with a median p99 of 48 ms to accept, but its worst p99 was 225 ms. Its nodes were nearly saturated and changed leaders about a hundred times, and
there was no run without a backup on that build to compare with. With `--backup-wait`, on the first version, the p99 of a warm sale was 50 to 90 ms, but 21,000 of 400,000 orders timed out while the JVMs
warmed up. In two runs without a backup, 5,000 and 13,000 did.

## Restoring

| Backup | Onto three folders, on two cores |
|---|---|
| 1.31 million orders of a real sale, in 6 shards | 23 s |
| The same copied eightfold, so 10.5 million orders in 48 shards | 58 s, and 31 s more until `up` returned |

Nearly half of that backup was log, and the rest bases. The store was in memory and the folders on disk. `recover` was not timed at that size. Its work depends on the last seconds' orders, and not on the total.

With every node killed and its folder deleted under 300 orders a second, the restore was at most 0.6 s behind. With services apart it was at most 1.8 s behind, and with `--backup-wait` it lost no order. `verify` passed each time.

## Left undone

- A base uploads every file again. Sharing files between bases would need them to be counted before a deletion, and replicas merge differently anyway.
- The nodes only sample old files. A rehearsed restore is the one full check.
