# An order read stuck after a recovery, and was then charged

**Found by** seed 7330692, one of about 35,000, with each service on nodes of its own.

**How it showed.** A replay was waiting for the void of its last authorization when its shard was recovered. A tenth of a second after the shard opened the order read `stuck` and `uncharged`, and half a second later it was confirmed and charged once, with no replay.

**Cause.** Recovery drops a step's calls and events, and then sends it the order's outcome. Payment also keeps a timer for each replay that waits for a void, and nothing dropped those. With groups apart, payment opens before the outcome reaches it. The timer ran out in that gap, on the old state,
and its `StepParked` was new enough to be believed. The outcome then made the call.

**Fix.** A timer names its timeline, and one of an earlier timeline is deleted unheard. Its order always has an outcome coming, since its void was outstanding. No other background work of a step acts on an order.

**Test.** `ReversalWaitTest.aWaitFromBeforeARecoveryMakesNoOrderStuck`.

**From the same sweep.** In seed 7115612 the nodes were rolled back without `restore`, again with services apart. Before a provider had closed the shard, intake took an order's rejection a second time. The order then had its old version, status and reason, but a later time in its history,
and recovery left it alone because it had settled. Showing every settled order in the new timeline's range would mend that. It would also change the version of every finished order at an upgrade, which is a recovery too, so it was not done until [upgrades were told apart](bug-settled-versions-across-a-recovery.md).
