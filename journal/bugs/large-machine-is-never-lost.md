# A lost machine that ran most of the nodes was never repaired

**Found by** a model tester, on real processes. It is B66.

**How it showed.** Three machines had one node each, and a fourth had four. A minute after the fourth was killed its nodes were still `active`, and every group had two copies.

**Cause.** The directory calls nobody lost while most nodes are silent, since the network is then the likelier fault. It counted nodes, and not machines.

**Fix.** It holds back only while most nodes are silent and those are on most machines. Counting machines alone would stop the repair of two single nodes in a cluster of three large machines.

**Tests.** `LargeMachineTest` fails without the fix.

**Cost.** The remaining machines take all of the large one's copies. A node that is short of disk is still given none.
