# A drain hung if a draining node died in mid-move

**Found by** an independent model tester of the record of requests, on real processes.

**How it showed.** Three founders were drained together, and one was killed once the moves had begun. Two shards stayed on two live copies for good and read `moving`, and the other two founders never drained.

**Cause.** For 3 s a dead node counts as present, so moves began that kept it, and their learners' gates waited for it. A move under way gets a new target only for a repair, and a draining node is never called lost.
[The earlier fix](bug-two-drains-with-a-dead-node.md) covered only moves that had not begun.

**Fix.** A draining node that has been silent for `--repair-after` counts as dead when moves are chosen.

**Test.** `MishapsTest.twoDrainsEndThoughOneOfTheNodesDiesInMidMove`. It cost nothing.

**Not covered.** The map doesn't say that a draining node is silent, so until a group has removed it, that group reads `moving` and not `repairing`.
