# A drain left a new shard behind, and its orders were gone

**Found by** two model testers, on real processes (B1, and a part of B42).

**How it showed.** Two nodes crashed just as shard 5 was split off. Shard 6 was split off on three other nodes, which an operator then drained. The drain said that they could be switched off, and 30 of 240 confirmed orders were on no other node.
A join moved the parent in the same way, and the child stayed closed after a rolling restart. The health report said that nothing needed attention.

**Cause.** Shard 6 could fork before the map had shard 5, and the map takes children in order. Nothing counted a child that the map lacked, and nothing kept its parent beside it. The health report compared the shards that other nodes had heard of with those that the answering node had heard of, and not with its map.

**Fix.** [Shards split in turn again](../splits-in-turn.md), and a parent's leader changes no member until its map has the child. The report raises `map_outdated` for any known shard that the map lacks.
A child also took its parent's stand-in for a place of a real copy as it was admitted. It now takes the nodes on which its parent's copies belong.

**Tests.** In `NewShardTest`: `aDrainWaitsForAShardThatTheMapLacks`, `noShardForksBehindOneWhoseNodesHaveCrashedAtItsFork`, `aChildGetsNoCopyOnItsParentsStandIn` and `theHealthReportNamesAShardThatTheMapLacks`. Each failed before the fix. The model is `new-shards.pml`.

**On real processes.** The drain's script passes unchanged. The join's script demanded that shard 6 had forked, which can't happen now. Without that demand it passes, and still shows the bug on release 0.6.0.

**Cost.** A doubling of 24 shards on three nodes took 6.0 s in place of 4.5 s. With a backup it took as long as before.

**A shard that 0.6.0 has already left behind.** Only a parent's replica opened its child, and that replica was gone. While a split is outstanding, a node that has a folder for the next shard and no replica of its parent now opens it by itself. The child's own rows name its fork and its members.
It is reported once it has committed, and the map then moves it like any other. Two of its three old nodes must run on their folders. The test is `NewShardTest.aShardThatWasLeftBehindIsFoundOnceItsNodesRunAgain`, and `left_behind_by_0_6_0.py` in `experiments/finds/0.7.0/members` plays it on the real release.
