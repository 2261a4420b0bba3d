# A damaged full copy passed the nodes' check

**Found by** a model tester (K64).

**How it showed.** A bit was flipped in each part of a shard's only base. The nodes noticed nothing in 130 s, and `restore --skip-damaged` then restored no shard.

**Cause.** The check of each minute asked only whether one part was present. Deletion had the same mistake: a readable manifest was enough for a base to replace all before it.

**Fix.** Each check reads parts in turn until it has 4 MB, so a small base is read whole. Reading every base whole each minute was turned down, since a large one has gigabytes. Before a deletion, the oldest base that will be kept is read whole. If it is damaged, `status` names the file and the base before it stays.

**Test.** `BackupTest.thePeriodicCheckNamesADamagedPartAndANewBaseIsWritten` and `aBaseIsDeletedOnlyOnceALaterOneHasBeenReadWhole`. The tester's case passes on real nodes.

**Cost.** Up to 8 MB of reads a minute for each group, and one more read of each base.

**One shard stopped the restore of all.** With `--skip-damaged`, a founding shard that has no sound base now comes back with only its fence. It claims to know no call, so recovery lists all of its calls, and asks for `--forget-lost-orders` if an adapter has deleted any.
`aShardWithoutASoundBaseDoesNotStopTheRestoreOfTheOthers` and `aShardWithoutASoundBaseGetsBackWhatTheProvidersKnowAndChargesNoKeyTwice` show it.

**A shard that had been split off** failed the second test at first: its orders from before the split did not come back, since their calls are under its ancestors' names. We gave that case up too soon.
A recovery already reads the whole family's fences, and keeps only the calls of its own buckets. So a shard that knows no call now lists its ancestors' calls too, which needs no new format. The test has three such shards, one of them a grandchild, and each failed without that.

**What is left.** Damage to one part of a 1 GB base can take four hours to find. A cluster that was restored past a damaged base goes on from that base until its own check meets the damage, so a second restore meanwhile needs `--skip-damaged` too. `emptied_shard_walk.py --split --shard=3` stops there.
