# A death during a drain, with no spare node, hangs the repair

**Found by** an independent model tester of the fixes to storage, on real processes.

**How it showed.** One of four nodes was drained, and another was killed. Seven of 13 groups stayed on two live copies, a sound node read unready, and `gone` was refused. `nodes resume` mended all of it. No order was lost.

**Cause,** by reading. With too few active nodes the planner fills a goal from the old target, and may keep the lost node in place of the live one that drains. The new learner's gate then waits for the lost node.

**Fix.** While fewer than three nodes are active, the planner makes up the number from draining nodes that are heard and still hold a replica. The drain goes on once the lost node is back or a new one has joined.
A node that has finished its drain is left alone, since its operator has been told that it may be switched off.

**Test.** `MishapsTest.aDeathDuringADrainWithNoSpareNodeLeavesTheOthersReady` was expected to fail in 0.3.0.
