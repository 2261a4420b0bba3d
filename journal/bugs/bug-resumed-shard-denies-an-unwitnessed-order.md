# A resumed shard denies an order that no witness knows

**Found by** a model tester, by reading [the rule for gaps](../gaps-in-a-history.md). Only the simulation has shown it. Release 0.4.0 has no such rule, so this is a corner that the fix left.

**How it showed.** An order was accepted while payment was down, and all nodes were resumed from earlier snapshots of their memory. The order got `order_unknown`, and after the shard's next order it got 404.

**Cause.** Resumed nodes have had no cold start, so they store no gap. They doubt only stamps above their last one, and the next order raises that. No provider has heard a call, so the shard does not close.

**Not fixed,** and no fix was tried. A shard could be resumed between any two orders, so doubting all such spans is that entry's first option: 503 for every unknown id.
A gap for each jump of the wall clock would cover the nodes whose clocks are set before their next order.

**Test.** `DuplicatesTest.aResumedShardDeniesNoUnwitnessedOrderAfterItHasAcceptedAnother` is expected to fail.
