# `gone` was accepted for the only holder of some orders

**Found by** an independent model tester who checked clients' records on real processes.

**How it showed.** One node of a group was down while orders were accepted. Of the two that had them, one lost its disk and the other was switched off and declared
gone. The answer was 202, and ten charged orders read 404.

**Cause.** `Commands` judged by the map alone, which counts voters and knows nothing of their disks.

**Fix.** `GoneCheck` asks every other voter of the node's groups. One that is silent, has committed nothing, or began on an empty folder and has not been
ready since, makes it refuse. That last fact is a mark on disk (`Rebuilding`): a node that had copied half a log and restarted would otherwise pass for whole.

**The same kind.** A trio of a larger cluster that lost all three disks began its shards again, empty. A model tester of the fix for the cluster's identity
showed it with disks that were only mounted late. The map now says that a group has `started`, and no empty replica of such a group stands for election. The
first try put that into the recorded membership's position. Every leader then stepped down once, and a node alone never led again.

**What can't be had.** A survivor on an old backup has the same bytes, and hears the same from the remaining peer, as one that only restarted and lagged.
Refusing that too would refuse every `gone` that is needed. `MembersTest` shows it as expected to fail.

**Tests.** `MembersTest.theOnlyHolderOfSomeOrdersIsNotDeclaredGoneWhileAPeersDiskIsEmpty`, `IdentityTest.aTrioThatBootsWithoutItsDisksDoesNotBeginItsGroupsAgain`.

**Cost.** With two nodes of a group down, neither can be declared gone. Each group adds one change to the map in its life.
