# A drain near a node's death stopped all repairs

**Found by** an independent model tester of the operator's tools, first in a run of random faults.

**How it showed.** One of five nodes was killed and another drained before the first was `lost`. Six groups stayed on two copies for good, and `gone` was refused.

**Cause.** `Mover` began planned moves in groups with a silent voter. The learner's start gate waits for that voter, so they could not end, yet they used up their
sender's turns. Two of them left none for the repairs that would have freed them.

**Fix.** No planned copy starts in a group that keeps an absent voter, and one that is under way takes no turn.

**Test.** `MishapsTest.aDrainThatBeginsJustAfterANodeHasDiedHoldsUpNoRepair`.
