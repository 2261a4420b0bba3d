# A shard stays at `storage_full` with room to be had

**Found by** independent model testers of the core and of the operator's tools, on real processes.

**How it showed.** After 150,000 ordinary orders and 5,000 of 25 KB, the archive had taken the large ones and the shop stayed shut. And a node that was restarted with a small `--disk-limit` and no warm-up refused every order.

**Causes.** A whole store was merged once a fifth of its *rows* were dead, and a few large rows never are a fifth of many small ones. Spares of the log were pruned only inside the warm-up.

**Fix.** A checkpoint estimates the bytes that it makes dead, and a fifth of the bytes starts a merge too. While the disk is short, 3% is enough. Merges are looked at every 10 s and not only after a checkpoint. Spares are pruned at every start.

An average size for a row would have repeated the mistake, and reading every deleted row costs a read of the disk for each archived order. So the index picks out blocks that hold a large row, and those are all read. One in 32 of the others stands for the rest.

**Tests.** `MergesTest.aFewLargeRowsGiveTheirSpaceBackAmongManySmallOnes` and `aShortDiskGetsEvenATenthBack`, and `DiskRoomTest.aStartWithoutAWarmUpDeletesTheSparesOfALargerLog`.

**Cost.** A look at the filters for each row that a checkpoint replaces, which we did not measure. Files of earlier releases count no dead bytes.
