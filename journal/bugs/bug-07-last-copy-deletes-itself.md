# The last copy of a shard deletes itself

**Found by** an independent model reviewer of storage, on real processes.

**How it showed.** With one flipped bit in an old file on each node, the three replicas found their damage in turn and each deleted its rows. The shard reopened empty
after 17 s: 1,500 orders read 404, and a key charged again.

**Cause.** A replica with damaged rows deleted them and reset its log, without asking whether anybody had a copy. Three empty replicas look like a new cluster.
Nothing read a follower's files, so damage could gather for the life of a file. The log had the same flaw: one bad frame, even in a segment that checkpoints had long covered, set the
whole log aside, and three such logs lost everything since the last checkpoint.

**Fix.**

- A replica with damaged rows keeps its files and its log. It still votes and takes entries, and applies and serves nothing until a snapshot has replaced the rows. If it is
  elected it passes its log on and hands over. With no sound rows anywhere the shard answers 503, and `/readyz`, `status` and the log say why. Rows that are missing, or older than the log, count the same.
- The log is read past its damage, in place. The frames after it are kept.
- Every node scrubs its files at 2 MiB/s. What the scrub or a snapshot finds is mended without a halt.
- A start reads marked rows through again, and uses them if they pass. So one mended disk, or one file from a backup, reopens a shard.

**What we did not do.** The report's idea was to move the rows aside, reset the log, and keep the lost position as a floor in the start gate. That floor has to be a committed entry, or
one damaged leader and a power cut would stop the shard for good. But a committed floor misses the last entries: with two damaged replicas and a third that lags, acknowledged writes
would still go. The log is sound and holds them, so keeping it is both simpler and safer, and the start gate and its Spin model stay as they were.

**What failed on the way.**

- A replica that waits for rows can't checkpoint, so it would [pin the shared log](bug-30-cut-link-fills-the-log.md). It stops taking entries at half a segment.
- The test that plants an acknowledgement before its sync stopped catching it, for 9 of 20 seeds. It had mostly been catching the old log's way of discarding everything over one lost
  frame. The planted bug itself shows in about one power cut of 25, so the test now has 200 cuts and not 20.
- The original script no longer ends in its time, since each of its 1,500 reads waits 3 s for a 503. We ran a copy that reads 100 at a time.

**Tests.** `DamagedCopiesTest`, of which every case failed before, `RandomFaultsTest.rowsThatKeepRottingOnTwoNodesLoseNothing`, and the scrub's case in `DamagedRowsTest`.

**Cost.** One bad block on each of three replicas stops the whole shard, although three different blocks could in principle be pieced together. The scrub reads 2 MiB/s through the page cache.
Damage to a log's very last frames still looks like an old disk, which is safe for one node at a time.
