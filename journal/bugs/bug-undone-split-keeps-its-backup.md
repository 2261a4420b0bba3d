# The backup of a shard that a restore had undone never expired

**Found by** two model testers, on real processes (K79).

**How it showed.** After a restore to before a split, the child's files outlasted `backup-keep`, with the addresses of customers who were erased later.

**Cause.** Only a group's own leader deleted its files, and this group had none.

**Fix.** The group that owns those buckets again deletes them, in `AbandonedFolders`. It does so once its own oldest kept base is of a later timeline, since no restore can use the child's files without the parent's.

Having shard 0 delete the folders above the number of shards, by their age, was turned down. Its map may lack a shard that has just been born, and a clock would decide what is deleted. A new child never writes in an earlier timeline than its parent.

**Test.** `BackupTest.theFilesOfShardsThatARestoreHasUndoneAreKeptForTheirTimeAndThenDeleted`.

**Cost.** Each group lists one more folder when it deletes old files, which is once an hour.
