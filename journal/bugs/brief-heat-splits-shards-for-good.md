# A few seconds of heat split shards many times over

**Found by** the sales with a hot shard, and by a model tester (B86).

**How it showed.** Six shards became 13, 19 or 24, for good. An even overload once split a shard too.

**Cause.** Five seconds of heat were enough, also right after a split, while both halves were still on one node. Nothing asked whether any node had room for a half. In an even overload, the shard of a node that leads one is admitted three times as many orders as those of a node that leads three.

**Fix.** Most other nodes must be at most 60% busy and refuse nothing. The heat must last for 10 s and 5 s more for each shard that the split adds, and the minute after a split does not count. The shard needs a quarter more than a node's equal part, and refused retries are not counted.

**Tests.** `HotShardsTest`, and the row of `HotShardTest` in which all nodes are full. That test used to expect a split just then, so its other rows now fill only the hot shard's leader.

**Cost.** A shard that really is too hot turns orders away for 15 to 90 s before it splits, where it did for 5 s.

**What is left.** The shards before the hot one still split with it.
