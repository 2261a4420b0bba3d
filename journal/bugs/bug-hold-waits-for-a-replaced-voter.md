# An empty node waited for a peer that a shard had already replaced

**Found by** the simulation, in seed 8036729 at 6583b2b3.

**How it showed.** Node 1 was lost. A shard replaced it, and the directory had only removed it when node 0 lost its disk. Both were started on empty folders and
[stayed on hold](bug-two-empty-nodes-revive-old-groups.md), so the directory never had a leader again, though node 2 had everything.

**Cause.** The map still named node 1 as a voter of the shard, and only the directory, which needed node 0, could change that.
[An earlier fix](bug-hold-waits-for-a-removed-voter.md) let a membership that is later than the map count, but only one of two voters. The shard had gone a step further, and had three again.

**Fix.** The reason for that rule is now the rule. A later membership counts if a voter that the map names has stored it, since that voter can't be one that the group left behind.
Of two voters both have. Of more, a peer's answer at the start gate now says how far its log is committed.

**Wrong guess.** The peer's last position looked like enough. But a log that ends in a later term may still lack an entry of an earlier one, which was committed only afterwards.

**Test.** `IdentityTest.aDiskThatIsLostAfterAShardHasReplacedADeadPeer…`.
