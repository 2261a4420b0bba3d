# A restore brought back a write that the cluster had dropped

**Found by** seed 3000413, and then shown on real processes. Seeds 7021150 and 8000736 looked the same and were not traced.

**How it showed.** A leader was cut off, wrote a cancellation that reached no peer, and the nodes were frozen and copied. The others went on without that write, and the order was replayed and charged. After the restore
it read `cancelled` and `uncharged`, under a lower version, and its shipment was unbooked. In the seed the write was a decline, and only the version fell.

**Cause.** A start keeps the longest log of the group. It could not do otherwise, since a commit is on one disk too if the other has been rolled back. The order was finished in that log, so intake did not look it up.

**Fix.** The leader can tell the two cases apart, so it now leaves that on its disk. It syncs its commit index before it applies an entry or tells a peer, and at a start it drops its own writes beyond that mark (`CommitMark`).

| Other way | Why not |
|---|---|
| Look up the orders that finished in entries not known to be committed | A final status would have to be taken back, and its events with it. After a plain restart those orders would wait for both providers |
| Commit the wish to cancel first, and cancel in a later entry | It costs other orders nothing, but leaves endings, dismissals and versions as they were |
| Write the mark without a sync | A loss of power and one old disk would then lose an accepted order |

**Wrong guess.** Keeping the writes whenever the log has any damage. Old damage is reported at every start until its segment is recycled, and the mark is restated in each segment. `RandomFaultsTest` showed it: its planted late sync no longer lost anything.

**Tests.** `BeyondARestoreTest.aWriteThatOnlyOneDiskOfTheCopyHasDoesNotChangeAnEnding` failed before. `CommitMarkTest` has the rule, and the answered write that must be kept, for which `alsoIfItsLeaderHadToGetItBack` needs a start to clear the mark. The script on real processes showed the bug before and not after.
The three seeds pass, which proves little, since every seed's timing has changed. [The start gate's model](../start-gate.md#the-model) has the rule too.

**Cost.** A commit takes three syncs in a row where it took two, and its leader syncs once more for each batch. Two clusters took single orders in turn on a machine that was loaded to nearly three times its cores.
In four rounds of 400 the median accept was 16.5 to 18.5 ms before and 18.9 to 22.1 ms after. At 1,500 orders a second on a quiet machine, [the accept times](../../docs/performance.md) were those of 0.2.0.

## What is left

A write that is on two disks of the backup may have been answered, so a restore must keep it. The cluster can still have dropped it, if its leader restarted before it heard of the second copy and that copy's disk was lost meanwhile.
`CommitMarkTest.aRestoreAgreesWithAGroupThatLostThatFollowersDisk` is expected to fail. A start also keeps the write if its leader was elected again and was cut off again before it had sent anything,
since nothing on its disk says that the later term was its own. `andWithOneThatWentOnAfterTheLeaderWasCutOffTwice` is expected to fail too.
