# On a nearly full disk a damaged replica is never rebuilt

**Found by** an independent model tester of the fixes to storage. The fix of bug 7 caused it.

**How it showed.** A disk of 256 MiB had stores of 76 MiB and 70 MiB free, and one bit was flipped. The snapshot was put off every 30 s for want of room, while `/readyz` and the log said that no peer had offered sound rows.

**Cause.** A replica's rows are kept until a peer's copy is whole, so both must fit. One that had merely fallen far behind had the same trouble.

**Fix.** If the snapshot would fit in place of the old rows, the replica asks its other peer for one too. Each reads its files through before it offers them, so two offers show two sound copies, and the old rows are then deleted.
Their manifest and the log stay, so the replica still knows how far the group had got. With one offer nothing is deleted, and the log names the missing room or the silent peer. `/readyz` and `status` no longer blame the peers.

On real processes, with 67 MiB of rows and 70 MiB free, the node was not ready after 70 s before, and is now ready in 6 s.

**Tests.** `DamagedCopiesTest.rowsThatAreDamagedOrFarBehindMakeRoomForTheirPeersCopy` failed before in both cases. `damagedRowsAreKeptWhileOnlyOnePeerHasSoundOnes` guards the last copy.

**Cost.** A second peer reads the store through. A replica that has dropped old but sound rows shows as `damaged` until it has the snapshot.
