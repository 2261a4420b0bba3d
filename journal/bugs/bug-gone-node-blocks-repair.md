# A gone node left shards on two copies for good

**Found by** the simulation, in seed 8740415 at e7dad023. A model tester read the cause from the code, and could not show it on real processes in three tries. It is K33, and is fixed.

**How it showed.** Node 1 was declared gone, and node 0's drain was called off a moment later. Three groups then took node 1 back as a learner, and stayed so.

**Cause.** A resumed node counts as silent until its next heartbeat. `Mover` ranked it with the gone node, and replaced it first, so the target kept the gone node. The leader added that as its one learner.
The next round would have mended the target. But a node could send only two repairs at once, and the stuck moves held both turns against their own mending.

**Fix.** A dead node is replaced before a silent one. Repairs [take no turns any more](../third-member.md), so no stuck move can hold one up, whatever made it stick.

**Tests.** Both cases of `MoverTest` fail without the fix.

**Cost.** After a node's death all its groups get their learners at once, and not two at a time.
