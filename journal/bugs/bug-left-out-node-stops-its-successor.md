# A node that a restore had left out stopped the one that had its number

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A node joined as number 3 and was left out of a restore. Another machine then joined, and got 3 as well. After a power cut the first started later than the second, while no node was confirmed.
Both exited with 78, and the second one's shards stayed shut.

**Cause.** Of two processes with one number the earlier stops, and the handshake could not tell two nodes from two processes of one.

**Fix.** A seat records the era in which its node joined, and the node shows that in the handshake. A process with another than the peer's map has yields to one with the same, whichever started first.
The map's whole history would not fit into a handshake, and its last era alone does not always show a parting.

**Tests.** `PeerNetworkTest.tellsTheLaterOfTwoProcessesToStopIfItsNumberHasGoneToAnotherNode`, and `IdentityTest.aLeftoverIsStillKnownAfterTheRestoredClusterHasRestartedAndGrown` for the seats.

**Cost.** Nine bytes in a seat and in a handshake.
