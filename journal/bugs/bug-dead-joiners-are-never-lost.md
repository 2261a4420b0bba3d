# Dead nodes were never lost while the founders drained

**Found by** a model tester, on real processes. It is fixed.

**How it showed.** Three nodes joined, the three founders were told to drain, and two joiners died. Four of six nodes ran, yet after eight times `--repair-after` both dead ones read `active`, and nothing was repaired.

**Cause.** The directory calls no node lost while most are silent, since the fault is then probably the network's. It counted only active nodes, so it saw two silent of three.

**Fix.** It also counts the draining nodes that it hears, and that still hold replicas.

**Test.** `ThirdMemberTest.deadJoinersAreLostThoughAllFoundersAreDraining`.
