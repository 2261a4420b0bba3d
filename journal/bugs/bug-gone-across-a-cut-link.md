# One cut link let a live node be declared gone

**Found by** an independent model tester of the record of requests, on real processes.

**How it showed.** The link between nodes 1 and 2 was cut. `gone` for node 2 was refused through node 0, and granted through node 1. Node 2 was taking orders, and halted. None was lost.

**Cause.** Only the node that took the request asked whether the other answers. The directory's leader had its heartbeats, and refused only for itself.

**Fix.** The leader grants `gone` only for a node that it has not heard for three heartbeats. Until then the request waits, and the node's next heartbeat refuses it. To refuse at once would tell an operator that a node which has just died still answers.

**Test.** `MishapsTest.aNodeThatTheDirectoryStillHearsIsNotDeclaredGone`.

**Cost.** `gone` takes up to 3 s longer just after the node's death, or after the directory has elected a leader.

**That was not enough.** A model tester of this fix cut the link between the live node and the directory's leader, and asked that leader. Both witnesses are then one node, and `gone` was granted in 2 of 2 runs on real processes.
The node that takes the request now also asks for the other through every node that shares a group with it, and refuses if any of them gets an answer. Those nodes must answer anyway, so it takes no longer.
`MembersTest.aNodeThatOnlyTheDirectorysLeaderCannotReach…` was expected to fail in 0.3.0.
