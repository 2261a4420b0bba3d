# A restore brings back a write that the cluster had dropped (open)

**Found by** seed 3000413. It has been shown in the simulation only. Seed 7021150, in which one version of a rejected order has two ending times across a restore, looks like the same and has not been traced.

**How it showed.** A leader was cut off, wrote a decline that reached no peer, and the backup was taken. The others went on without that write, and rejected the order under a higher version. After the restore the write
was committed, and the version fell. A script shows worse. If the write is a cancellation that got no answer, and the order is replayed and charged later, the restore cancels and unbooks it.

**Cause.** A start keeps the longest log of the group. The order is finished in that log, so intake does not look it up.

**Not fixed**, and nothing was built, for lack of time. Two ways were weighed.

| Way | Why not |
|---|---|
| Drop what only one disk has at a cold start | A commit is on one disk too if another has been rolled back, so this would lose accepted orders |
| Look up the orders that finished in entries not known to be committed | It looks sound. The services would have to be told which entries those are, and to take a final status back before anyone reads it |

**Test.** `BeyondARestoreTest.aWriteThatOnlyOneDiskOfTheCopyHasDoesNotChangeAnEnding`, expected to fail.
