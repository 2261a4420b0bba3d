# A new store counted as whole while it lacked a later split's child

**Found by** a model tester, who was trying to break the fix of B2. Release 0.6.0 has it too.

**How it showed.** Two shards had split into four, and the backup moved to a store that took all but shard 3's base. Shard 0 gave 202 with `backup-wait`, and its nodes exited with 0. No restore could use that store.

**Cause.** A shard asked only for the splits up to its own last one, since a restore can stop the others before their later forks. But it can't stop a parent whose only base is from after the fork.

**Fix.** A chain with a base of its own also asks for each later split that the parent's stored state rests on. A chain that goes on from a fork does not, since its parent was whole, and each split would otherwise read every earlier one.

**Test.** `NewShardTest.aNewStoreThatLacksALaterSplitsChildHasNoShardsOrders`.

**Cost.** In a new store or timeline, each leader reads the latest state of all shards that were split off, where it read those up to its own. I did not time that.
