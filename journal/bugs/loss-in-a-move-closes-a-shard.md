# The loss of one machine or zone during a move closed a shard

**Found by** a model tester, on real processes. It is B64.

**How it showed.** A node was drained, and its replicas moved to another in the same zone. That zone died while a shard had four voters. The shard took no order until the zone was back. The same happened with two nodes of one machine.

**Cause.** A move promotes the new replica before it removes the old one, and four voters need three. The new replica is in the old one's zone as a rule, so one loss took two of the four.

**Fix.** From cluster version 7 that promotion is [a joint change](../leader-keeps-voters-apart.md#a-move-within-a-machine-or-a-zone), in which the two voters that stay are a quorum too.

**Tests.** The two cases of `LossInAMoveTest` that lose the moving replicas' machine or zone fail without the fix. `JointChangeTest` has the sets of nodes that can and can't commit, read and elect.

**Cost.** A membership has one more field, which waits for version 7. Below that version a move is as it was. A move takes no more steps, unless a new target overtakes it.
