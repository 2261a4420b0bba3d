# An empty node waited for a peer that its groups had removed

**Found by** the simulation, in seed 942 at e65bd46a.

**How it showed.** Node 1 was lost, and its groups removed it. Before the other maps had that, node 0 lost its disk. Both were started on empty folders, and [stayed on hold](bug-two-empty-nodes-revive-old-groups.md), though node 2 had everything.

**Cause.** The hold went by the map's voters alone, and the directory, which needed node 0, could not bring the map up to date.

**Fix.** If the start gate has learned that a group only removed a voter since, that one is not waited for. Both remaining voters had to store that change, so the other can't be a node that missed it.
Other changes still count only once the map has them.

**Test.** `IdentityTest.aDiskThatIsLostJustAfterADeadPeerWasRemoved…`.
