# Two voters lost an order to a process that had been replaced

**Found by** Spin, [when the absent voter was modelled](../absent-voter.md#the-model). It is K3. It is fixed for clusters of three nodes or more.

**How it showed.** One of three nodes has been down for a minute, and has left its groups. B freezes and is replaced, and the replacement commits orders with A. A loses its disk, the replacement is away, and the first B wakes and answers A. They go on without those orders.

**Cause.** Only A knew that B had been replaced, and A forgot it.

**Fix.** [A group keeps three members](../third-member.md), so the replacement takes no part until two peers know of it. That entry has the price.

**Tests.** `ThirdMemberTest.nothingIsLostIfAReplacedProcessAnswersAPeerThatLostItsDisk` lost a count without the fix, on an empty disk and on an old one. `aRepairNeverLeavesAGroupWithTwoMembers` failed too.

**On real processes.** In one run on 0.4.0, ten of fifteen accepted orders read 404. In one run with the fix, the stand-in waited and accepted nothing, and the five earlier orders were all there.

**Two nodes.** The same loss stayed in a cluster of two nodes, and in one of three with a node `gone`. A model tester also showed it after an upgrade from 0.4.0 with one node already lost, since its groups come with two members.
There [a replica that has lost entries now waits for an operator](../sole-witness.md). That entry says what is left.
