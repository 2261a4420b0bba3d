# `/readyz` gives leave to stop a node while a shard has two voters

**Found by** an independent model tester of the record of requests, on real processes.

**How it showed.** One of four nodes was stopped for longer than `--repair-after`, and came back while its replacement was still copying. It read ready, so the next node was stopped, and every order got 503. None was lost.

**Cause.** A repair removes the silent voter first. The node that returns deletes its copy, and readiness looks only at a node's own replicas.

**Fix.** A node is not ready while the map shows a repair of a group that it is in. The map forgets which node a group has dropped, so a node that has not yet been ready since its start waits for every repair.
The other choice was to have every node mind every repair. In a fleet of a thousand some repair is often running, and all nodes would then read unready together.

A group with nowhere to rebuild is degraded and not in repair, so it holds nothing up. The console had called six such groups "being rebuilt", because a change of the preferred leader counted as a move.

**Cost.** The last step of an ordinary move also has two voters, so its nodes read unready for a moment, which is true.

**Test.** `ClusterTest.isNotReadyWhileARepairHasLeftAGroupWithTwoVoters` was expected to fail in 0.3.0.
