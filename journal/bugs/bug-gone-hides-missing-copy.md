# After `gone` with no spare node, `status` gave the all-clear

**Found by** an independent model tester of the core. With one of three nodes gone, `degraded` fell to 0 although every group had two copies.

**Cause.** The planner shortens the target, and `MapView` compared the copies with the target.

**Fix.** A target of two in a cluster with a gone node counts as short. Test: `MembersTest.groupsThatAGoneNodeLeavesWithTwoCopiesReadDegraded`.
