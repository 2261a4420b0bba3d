# A repair that could not happen read as under way

**Found by** a model tester, on real processes. It is fixed.

**How it showed.** With `--service-nodes` and no spare for the service, a dead node's groups stayed `repairing`. The survivors failed `/readyz`, and `status` never said `short of a copy`.

**Cause.** `MapView` guessed whether a spare existed, and counted nodes that may not hold the service or have no room.

**Fix.** It no longer guesses. Since [all repairs begin at once](../third-member.md), a group is being repaired exactly if its target has more live nodes than its voters have.

**Test.** `ClusterTest.aGroupIsDegradedIfNoneOfTheOtherNodesMayHoldIt`.
