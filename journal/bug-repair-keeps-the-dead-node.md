# A death during a drain, with no spare node, hangs the repair

**Found by** an independent model tester of the fixes to storage, on real processes.

**How it showed.** One of four nodes was drained, and another was killed. Seven of 13 groups stayed on two live copies, a sound node read unready, and `gone` was refused. `nodes resume` mended all of it. No order was lost.

**Cause,** by reading. With too few active nodes the planner fills a goal from the old target, and may keep the lost node in place of the live one that drains. The new learner's gate then waits for the lost node.

**Still open.** No fix has been tried, for want of time. The planner could prefer a draining node that it hears to a lost one.

**Test.** `MishapsTest.aDeathDuringADrainWithNoSpareNodeLeavesTheOthersReady` is expected to fail.
