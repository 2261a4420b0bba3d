# Folders that lie under the mount points pass for a restore (open)

**Found by** an independent model tester of the operator's tools, by reading. It was then reproduced in the simulation.

**How it shows.** Each of three nodes has once started before its disk was mounted, and was rebuilt under the mount point. If all three later start before their mounts, they serve the latest of those folders.
Orders since then read 404, and their keys charge again. All three disks are rolled back at once, which the promises exclude. The real folders are unharmed, and `deploy/larkspur.service` waits for its mount.

**Why no fix can cover it.** If the three folders were left there at one moment, as when data is copied to new disks and the original stays behind, they are byte for byte a backup, at the place where one is restored.
The nodes can't refuse the one and serve the other.

**What was considered for folders of different moments.** A node whose peers know a later epoch of it could go on hold, as an empty one does. But a peer says so only if its epoch is later than the *new* one, and after one lost start
the two have the same count, so that chance decides. The gate's answer would have to name the epoch that the peer knew before. That changes the protocol which Spin has checked, and was not built.

**Test.** `IdentityTest.aTrioDoesNotServeFromFoldersThatLieUnderItsMountPoints` is expected to fail.
