# A node that had a stand-in made no majority with one survivor

**Found by** reading. It was listed as a price of stand-ins, and is B79, since it breaks the assumption that two of a shard's three nodes are enough.

**How it showed.** A node was frozen for over 4 s. A second node of its shards died, and the first thawed. The shards stayed closed until the second was back.

**Cause.** The silent node had left the group, and only a change of members could let it back in. That change needed both remaining voters.

**Fix.** From cluster version 7 the membership names the silent voter as away, and [it votes again once the stand-in has recorded its return](../absent-voters-return.md).

**Tests.** `StandInTest.theFirstNodesReturnMakesUpForASecondDeath` replaces the test that asserted the wait. `AbsentVoterTest` has the stages of a return, and the start on an old disk that must then ask the returned node.
`experiments/stand-ins/return_after_a_second_death.py` plays it on real processes.

**Cost.** A membership, an ask and an answer have new fields. A node that is declared lost during its absence counts as needed until its groups have struck it out, which is usually the step that begins its repair.
If the returned node falls silent again before it has caught up, starts wait for it until the other two have elected a leader.

**What is left.** The stand-in must be up, and the first node must not have restarted. No rule can do without [the first of those](../absent-voters-return.md#what-no-rule-can-do).
A second death [in the moment at which the stand-in is added](../absent-voters-return.md#new-seeds-and-what-they-left-open) still closes the shard.
