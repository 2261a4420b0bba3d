# `drained` came too soon, and `gone` was refused after it was done

**Found by** the simulation and by reasoning, in earlier rounds. Both tests were seen to fail without their fixes. That of `gone` at first did not, since a
heartbeat brought the map in time.

**`drained`.** When a move was called off and the target was again the group's members, the map took the group at its word, while a leader with the older map
could still add the node. Now such a group commits its members again under the new plan (`Assignment.recordPlan`), which bars the old one, and the node is
`draining` until that is recorded. Test: `MishapsTest.aNodeThatAMoveWasCalledOffToIsNeededUntilTheGroupHasSaidSo`.

**`gone`.** The node that was asked judged by its own map first. Now it asks the directory for the current map, for up to 8 s, before it judges. While the
directory is silent it may refuse by its own map, and grants nothing. Test: `MembersTest.aNodeWithAnOldMapDoesNotRefuseAGoneThatWasCarriedOut`. The 503 of a silent directory now says what to do.

**Still open.** A group, the directory included, that has lost its majority goes on only once nodes are started under the old URLs. A forced change of members is a new
protocol step that the models don't cover, and was not tried. `MembersTest.aGroupThatHasLostTwoNodesCanGoOnWithoutTheirUrls` is expected to fail.
