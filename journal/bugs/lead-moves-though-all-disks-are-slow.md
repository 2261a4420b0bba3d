# The lead moved although all disks were equally slow

**Found by** `UnfitLeaderTest.nothingMovesIfAllDisksAreSlow`, which failed once B18's fix had landed.

**How it showed.** With syncs of 400 ms on all three nodes, a leader handed its groups on about 2 s after the start, and took one back later. That happened in 10 of 12 seeds, and in none of the same 12 on 0.6.0.

**Cause.** A node counts as slow once four of its syncs have been. A leader doubts for 600 ms before it hands on, so that its peers can report the same trouble. The followers' reports now showed it about 500 ms after the leader's, and came just too late.
B18's fix changed what a node writes as it starts, which probably costs a follower one early sync. I did not trace that further, since nothing makes a follower's fourth sync end with its leader's.

**Fix.** A leader waits longer by the time of one of its syncs, up to 600 ms. All of 20 seeds then kept their leaders.
Waiting by the longest turn or sync failed `SickNodeTest`, since a node that lacks CPU then kept its groups too long.

**Cost.** A node with a slow disk hands its groups on up to 600 ms later.
