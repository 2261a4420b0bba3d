# A full disk stayed full after its orders had been archived (B57)

**Found by** a model tester, on 0.6.0.

**How it showed.** Three nodes at their `disk-limit` archived 300 large sealed orders within 7 s. They still had those 59 MiB 150 s later, and refused every order.

**Cause.** Sealed files lose their deleted rows only before a merge of all of a replica's own files. A deleted sealed row counts as no dead bytes, so beside many open orders no such merge fell due. A full shard reaches no cut either.

**Fix.** While the disk is short, the sealed files are pruned for each new checkpoint that has deletes, with no merge. Only the files since the last such pruning are read.
Counting the sealed rows' bytes as dead was the other way. But that count also estimates a merge's size, and a full disk may have no room for the merge.

**Test.** `SealedFileLimitsTest.aShortDiskGetsTheRoomOfDeletedSealedRowsBack`, which was expected to fail.

**Cost.** On a short disk, a sealed file whose rows leave over several checkpoints is rewritten for each. Nothing changes on a disk with room.
