# `gone` was accepted for the only holder of some orders

**Found by** an independent model tester who checked clients' records on real processes.

**How it showed.** One node of a group was down while orders were accepted. Of the two that had them, one lost its disk and the other was switched off and declared
gone. The answer was 202, and ten charged orders read 404.

**Cause.** `Commands` judged by the map alone, which counts voters and knows nothing of their disks.

**Fix.** `GoneCheck` asks every other node of the node's groups, and refuses unless each voter's replica is ready. Such a replica has passed its start gate with that
node's answer, and has caught up. Learners and targets count too, since the map trails the groups, and nothing is granted by a map that the directory has not just confirmed.

**The same kind.** A trio of a larger cluster that lost all three disks began its shards again, empty. A model tester of the fix for the cluster's identity
showed it with disks that were only mounted late. The map now says that a group has `started`, and no empty replica of such a group stands for election. The
first try put that into the recorded membership's position. Every leader then stepped down once, and a node alone never led again.

**Wrong guess.** The first fix refused only beside a silent or empty peer. Model testers then lost the same ten orders beside a peer on an old backup, and one without its `log/`.
Such a peer has the same bytes as one that only restarted and lagged, and refusing both seemed to refuse every `gone` that is needed. But none is needed: a node on an
empty folder ends the wait too, on any machine. So the message that opened the directory's gates ahead of the command is gone as well.

**Tests.** `MembersTest.theOnlyHolderOfSomeOrders…` (two), `theOnlyHolderOfSomeOrdersIsNotDeclaredGoneThoughTheThirdNodeHasStayedUp` and `aLostNodeThatAPeerWaitsFor…`, and `IdentityTest.aTrioThatBootsWithoutItsDisksDoesNotBeginItsGroupsAgain`.
On real processes the old backup lost 10 of 10 orders before and none after, and a stand-in at another address ended the wait with no other node restarted.

**Cost.** `gone` no longer ends a wait, and with two nodes of a group down neither can be declared gone. A refusal takes 9 s while the directory is silent. Each group adds one change to the map in its life.
