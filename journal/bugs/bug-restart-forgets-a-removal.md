# A restart made a replica forget that a removal was committed

**Found by** the simulation, in seed 8759332 at 759a2e7f8.

**How it showed.** Node 5 was destroyed, and the directory removed it. At that moment its leader, node 0, was destroyed too, and 2 ms later all others lost power. Nodes 0 and 5 were started on empty folders and
[stayed on hold](bug-two-empty-nodes-revive-old-groups.md). The directory never had a leader again and no node could join, though node 4 had everything.

**Cause.** The hold stops waiting for a removed voter once a survivor [knows that the removal was committed](bug-hold-waits-for-a-removed-voter.md). Node 4 knew that, but only in memory.
The log stored a commit index with each entry, and a follower stores an entry before it takes the commit index that came with it. So the removal was entry 37, the log ended at 38, and the disk said 36.

**Fix.** When a replica learns that its latest membership is committed, it writes a head record, which the log already had. That is at most one small record for each change of members, and it is synced before the next acknowledgement leaves.
No rule changed: the model of members already lets a replica hear of any committed membership at any time.

**Not chosen.** Storing the leader's commit index with each entry changes every write, and does nothing for a group that is idle after the removal.

**Test.** `HoldTest.aSurvivorThatLosesPower…` fails without the fix. With only the fix on its own commit, the seed meets the same faults, and the directory has a leader 5 s after node 0 starts.

## Before the survivor has heard of the commit (K42)

If the leader's disk was lost before it had said that the removal was committed, both empty nodes still waited for an operator.

**Fix.** The survivor need not be told. A leader syncs a membership before it sends it, as 0.4.0 does too. So a membership of two voters that comes in its own term is committed once the other voter has stored it.
That voter writes a head record into the entry's own frame, which only its next start reads. The running process does not act on it, since it would do so before the sync. The model commits in that very step, so no rule changed.

**Not chosen.** Reporting a commit only once it is stored would have passed the test, and left the window as wide as it was.

**Tests.** `HoldTest.emptyNodesGoOnThoughAllLostPowerJustAsTheDeadVoterWasRemoved` was an expected failure. `leader_lost_in_a_removal.py` passed on real processes. Seed 9118807 passed even before this fix, so it shows nothing now.

If the leader's disk is lost before the survivor has the entry, nothing was removed. Two of three voters' disks are then lost at once, which needs an operator's word.
