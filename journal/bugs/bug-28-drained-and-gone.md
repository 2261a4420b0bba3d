# `drained` came too soon, and `gone` was refused after it was done

**Found by** the simulation and by reasoning, in earlier rounds. Both tests were seen to fail without their fixes. That of `gone` at first did not, since a
heartbeat brought the map in time.

**`drained`.** When a move was called off and the target was again the group's members, the map took the group at its word, while a leader with the older map
could still add the node. Now such a group commits its members again under the new plan (`Assignment.recordPlan`), which bars the old one, and the node is
`draining` until that is recorded. Test: `MishapsTest.aNodeThatAMoveWasCalledOffToIsNeededUntilTheGroupHasSaidSo`.

**`gone`.** The node that was asked judged by its own map first. Now it asks the directory for the current map, for up to 8 s, before it judges. While the
directory is silent it may refuse by its own map, and grants nothing. Test: `MembersTest.aNodeWithAnOldMapDoesNotRefuseAGoneThatWasCarriedOut`. The 503 of a silent directory now says what to do.

**Two lost nodes.** A group that had lost two nodes was thought to need their old URLs, and a test asked that both could be declared gone. That can't be safe: the two may have committed
orders without the survivor, which sees the same either way, and an unsafe `gone` must be refused. Nor is it needed. A node's number is not tied to its address, so stand-ins on empty folders
start anywhere, and the runbook now says how. Test: `MembersTest.aGroupThatHasLostTwoNodesGoesOnWithEmptyOnesInTheirPlacesOnAnOperatorsWord`.
