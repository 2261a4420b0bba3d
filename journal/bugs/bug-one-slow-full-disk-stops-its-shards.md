# One disk that was nearly full and slow stopped all its shards

**Found by** a model tester, on real processes.

**How it showed.** Syncs of one node's rows took 8 s, and another program filled that disk. Every shard on the node stopped, for reads too, although both peers were sound. The node stayed ready.

**Cause.** A leader [seals nothing while a voter's checkpoints might not fit](bug-backlog-fills-a-short-disk.md). That was meant for disks that are all short and fast, and had no time limit.

**Fix.** A node is overdue once its log has waited for 1 s, or it has been making room for 10 s. It then reports the penalty of a full disk, and so hands its leads on.
A leader no longer waits for such a voter if a majority has room. The overdue node takes no entries while its log has to wait, since they would fill the disk and halt it. It catches up later, and is not ready meanwhile.

**Not chosen.** Never waiting for a minority would leave behind a small, fast disk that needs only a moment.

**Tests.** `CrawlingRowsTest.theyDoSoThoughThatDiskIsAlsoNearlyFull` fails without the fix, for a leader and for a follower. In the tester's `one_full_slow_disk_stops_all_shards.py`, reads now pause for at most 1.2 s, also if the syncs hang. Each case ran once.

**Cost.** A node that is left behind may need a snapshot. New orders still get `storage_full` while any of their shard's nodes is short.

## If the leader is short too

At first such a leader still waited without a limit, for fear that short disks would push each other out one by one. But disks of one size fill together, so that is the usual case.
A model tester left the two sound disks a fifth free, and no read was answered in 45 s. Killing the slow node mended it.

**Fix.** A short leader waits 2 s longer than any other, counted from when the voter first said that it was overdue. It still leaves nobody behind unless a majority has room, so at most one of three is out at a time, as if it had died.
No other length of wait was tried.

**Tests.** `CrawlingRowsTest.theyPauseOnlyOnceIfItsPeersAreShortOfDiskToo` fails without that: once with a wait of 20 s, and once because the slow node's log overflowed and halted it. `FullDiskTest`, where all disks are short and fast, still passes.
With `--all-short`, the script's reads paused for at most 3.0 s in one run of 70 s.
