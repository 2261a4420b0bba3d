# A damaged full copy passed the nodes' check

**Found by** a model tester (K64).

**How it showed.** A bit was flipped in each part of a shard's only base. The nodes noticed nothing in 130 s, and `restore --skip-damaged` then restored no shard.

**Cause.** The check of each minute asked only whether one part was present. Deletion had the same mistake: a readable manifest was enough for a base to replace all before it.

**Fix.** Each check reads parts in turn until it has 4 MB, so a small base is read whole. Reading every base whole each minute was turned down, since a large one has gigabytes. Before a deletion, the oldest base that will be kept is read whole. If it is damaged, `status` names the file and the base before it stays.

**Test.** `BackupTest.thePeriodicCheckNamesADamagedPartAndANewBaseIsWritten` and `aBaseIsDeletedOnlyOnceALaterOneHasBeenReadWhole`. The tester's case passes on real nodes.

**Cost.** Up to 8 MB of reads a minute for each group, and one more read of each base.

**One shard stopped the restore of all.** With `--skip-damaged`, a founding shard that has no sound base now comes back with only its fence. It claims to know no call, so recovery lists all of its calls, and asks for `--forget-lost-orders` if an adapter has deleted any.
`aShardWithoutASoundBaseDoesNotStopTheRestoreOfTheOthers` and `aShardWithoutASoundBaseGetsBackWhatTheProvidersKnowAndChargesNoKeyTwice` show it.

**What is left.** The same was tried for a shard that had been split off, and the second test failed: its orders from before the split did not come back. Their calls are under the parent's name, which the child's recovery does not list, so a repeated key could be charged again.
Such a shard therefore still stops the restore. Damage to one part of a 1 GB base can take four hours to find.
