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

**What is left.** If the leader's disk is lost before any survivor has stored the commit, both empty nodes wait for an operator's word, as they do when two disks are lost at once.
