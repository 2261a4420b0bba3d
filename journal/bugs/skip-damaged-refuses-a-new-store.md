# `--skip-damaged` restored nothing from a new store that lacked a split's child

**Found by** a model tester, together with [the store that counted as whole](new-store-lacks-a-later-splits-child.md).

**How it showed.** Two shards had split into four, and the backup moved to a store that took all but shard 3's base. `restore --skip-damaged` refused, "since orders-1 has no base that can be used", although that base was sound.

**Cause.** A restore left out a split whose child it could not get, and stopped the other shards before their later forks. A new store has no base from before them.

**Fix.** If any shard has no base from before that split, the split stands, and only its child is restored empty. If the store has not even the child's log, its name comes from its parent, and its own children are those that the store has in no earlier timeline than the parent's.

**Test.** `NewShardTest.skippingDamageRestoresAllButTheChildThatANewStoreLacks` failed without the fix. It recovers the cluster, and then restores it once more. The tester's `new_store_lacks_a_later_shard.py` now restores four shards, and in a copy of it without `backup-wait` all 10 orders of shard 1 came back.

**Cost.** One more segment is read for each base that such a restore looks at. `recover` asks for `--all-regions-listed` for the empty shard.

**Not covered.** If the store has nothing of a shard and nothing of its child either, the child's name is unknown, and the restore may still refuse.
