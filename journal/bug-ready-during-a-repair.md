# `/readyz` gives leave to stop a node while a shard has two voters

**Found by** an independent model tester of the record of requests, on real processes.

**How it showed.** One of four nodes was stopped for longer than `--repair-after`, and came back while its replacement was still copying. It read ready, so the next node was stopped, and every order got 503. None was lost.

**Cause.** A repair removes the silent voter first. The node that returns deletes its copy, and readiness looks only at a node's own replicas.

**Still open.** No fix has been tried, for want of time. The map shows the repair, but a node that read unready for it would also hold up whatever else waits for `/readyz`, for as long as a repair has no room. The manual now has the operator look at `status` too.

**Test.** `ClusterTest.isNotReadyWhileARepairHasLeftAGroupWithTwoVoters` is expected to fail.
