# A backup that lagged in a split was refused as damaged

**Found by** seeds 10000000223 and 10000000234, in the first 40 that had [failing stores and several restores](../seeds-with-extras.md) after a first full copy.

**How it showed.** A shard split while the backup's store was in trouble. The parent then wrote a new base, and every disk was lost before the child had one.
`restore` said that the child "is missing or has no base" and restored nothing, though no file was lost and the state before the split was whole.

**Cause.** `stored_split` had two meanings. In a chain that goes on, it says that both halves were seen in the store. In one that begins afresh, it only names the split that the base needs. The restore took both as proof that the child had been stored.

**Fix.** Only a chain that was found whole is such a proof. Otherwise the restore goes back to before the split, and prints that time.

The first idea was to ask only the latest chain. But a parent that begins afresh after its child's files were really lost is never found whole either, and the restore would then have dropped days of orders without a word.
So earlier chains are asked too. A store that has nothing from before the split still names the child.

**Test.** `BackupTest.aParentsNewBaseDoesNotMakeAChildThatWasNeverStoredLookLost` fails without the fix. `aParentsNewBaseDoesNotHideTheLossOfAChildThatWasStored` guards the other side. Neither case was run on real processes.

**What is left.** Below cluster version 5 a chain may be from release 0.4.0, which doesn't say whether it is whole. Such a backup is still refused without `--skip-damaged`.
Seed 31000000246 met that just after a recovery, when only the parent had a base in the new timeline. That case is refused at version 5 too, if the earlier timeline had stored a shard of the same number. `aChildThatWasNeverStoredDoesNotLookLostAfterARecovery` is expected to fail.
