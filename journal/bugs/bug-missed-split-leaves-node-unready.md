# A node that missed a split kept a replica that the map had taken away

**Found by** a model tester, on real processes (K88). Seed 9108965 of release 0.4.0 ends in the same state.

**How it showed.** The link from a shard's leader to one follower was down for 20 s during a split, and the new shard was moved off that follower. Its `/readyz` then stayed 503 until a restart, and its copy of the new shard kept erased addresses.

**Cause.** A node that hears of a new shard before its own replica has forked keeps the assignment for later. It dropped a newer assignment that did not name it, and so opened the replica under the old one. No further news ever dismissed it.

**Fix.** Such an assignment ends the wait, and the replica is never opened. Opening it and then deleting it would be wrong, since a replica may go only once the map that moved it is saved.

**Test.** `SplitTest.aNodeThatMissesASplitKeepsNoReplicaThatTheMapHasTakenFromIt`, with cuts of 20 and 40 s. Release 0.4.0 passes that seed with this change alone.

**Cost.** None.
