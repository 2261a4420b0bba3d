# A backup that lagged in a split was refused as damaged

**Found by** seeds 10000000223 and 10000000234, in the first 40 that had [failing stores and several restores](../seeds-with-extras.md) after a first full copy.

**How it showed.** A shard split while the backup's store was in trouble. The parent then wrote a new base, and every disk was lost before the child had one.
`restore` said that the child "is missing or has no base" and restored nothing, though no file was lost and the state before the split was whole.

**Cause.** `stored_split` had two meanings. In a chain that goes on, it says that both halves were seen in the store. In one that begins afresh, it only names the split that the base needs. The restore took both as proof that the child had been stored.

**Fix.** Only a chain that was found whole is such a proof. Otherwise the restore goes back to before the split, and prints that time.

The first idea was to ask only the latest chain. But a parent that begins afresh after its child's files were really lost is never found whole either, and the restore would then have dropped days of orders without a word.
So earlier chains are asked too. A store that has nothing from before the split still names the child.

**Test.** `BackupTest.aParentsNewBaseDoesNotMakeAChildThatWasNeverStoredLookLost` fails without the fix. `aParentsNewBaseDoesNotHideTheLossOfAChildThatWasStored` guards the other side. Neither case was run on real processes.

**Two more cases** were fixed later. In one, a recovery had undone a stored split, and the shard had then split again under the same number (seed 31000000246). The old timeline's chains passed as proof of the new child. They no longer count.

In the other, the child had been stored, but only as a log that goes on from the fork, and its parent had then started afresh (seed 10000000012). The restore looked for the fork only behind the parent's latest base, although the parent's earlier chains had it. With `--skip-damaged` it would have dropped the child's orders. It now looks there too.
The tests are `aChildThatWasNeverStoredDoesNotLookLostAfterARecovery` and `aChildWithoutABaseComesBackThoughItsParentHasStartedAfresh`.

**What is left.** A chain of release 0.4.0 doesn't say whether it is whole, so such a backup that lagged in a split is still refused without `--skip-damaged`.
