# After a restore, another shard's fencing token overturned a refusal

**Found by** a model tester, on 0.6.0.

**How it showed.** A storefront kept one token for all shards. Twelve orders were refused with `limit_reached`, and the nodes were restored to before that. The held first tries then arrived, and four of them made orders.

**Cause.** After a restore, a shard refuses every token from before its new timeline. Shards count their timelines apart, so an old token of a shard that had been recovered before lay in the new one.

**Fix.** That rule now goes by the token's worth, which is 0 for another shard's.

**Test.** `RefusalsTest.noTokenOfAnotherShardOverridesARefusalThatARestoreHasForgotten`.

**Cost.** Once a shard has been recovered, a try with another shard's token gets `stale_token`, and needs a second try.
