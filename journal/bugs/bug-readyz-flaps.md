# `/readyz` said 503 on untouched nodes while a peer restarted

**Found by** a model tester of the second fix for bug 24, which had caused it.

**How it showed.** 7 of 1,928 polls of the other two nodes got 503, in each of three restarts.

**Cause.** A replica without a leader made its node unready, and each hand-over leaves it without one for a moment. `/healthz` had the same gap on a node whose shards
all had one leader, so a load balancer could drop every node at once.

**Fix.** A replica that had a leader and had caught up with it counts as led for 3 s more (`Elections`). One that has just started has no such past, so it is ready no sooner than before.

**Test.** `MembersTest.theOtherNodesStayReadyAndHealthyWhileOneRestarts`. On real processes all 3,214 polls in three restarts then got 200.

**Cost.** A node that is cut off says 200 for up to 3 s longer.
