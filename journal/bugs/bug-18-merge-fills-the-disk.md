# A merge fills the disk

**Found by** an independent model reviewer of storage, on real processes.

**How it showed.** With one shard on disks of 230 MiB, two nodes halted with a third of the disk free, and again within 10 s of every start.

**Cause.** The disk guard kept a fixed 1 GiB "for compaction", but a merge needs room for all its output. It never asked, its failure was fatal although its inputs were whole, and each start began it again.
A snapshot that did not fit halted its receiver in the same way.

**Fix.**

- The guard also keeps the size of the largest store free. What a running merge has written counts as part of that, or each large merge would shut the shop.
- A merge is chosen among those that fit, and for a whole store only its live bytes must. So an archive frees a disk that is already too full for a plain copy.
- Merges and snapshots leave the last 256 MiB, or sixteenth, to the log and checkpoints. They look as they write, and give up if they must. Either is tried again later, also after a failed write.
- A disk of under 8 GiB gets a smaller log, as a stated limit already did.

**Tests.** `MergesTest.aMergeThatDoesNotFitIsDoneOnceThereIsRoom` and `deletesFreeAFullDiskOnceWhatIsLeftFits`, `LargeSnapshotTest.aSnapshotThatDoesNotFitWaitsForRoom`, and `DiskRoomTest`.

**Cost.** Orders are refused earlier, by the size of the largest store. That is a twenty-fourth of the rows with the default shards on three nodes, and half of the usable disk with one shard.
