# A repair waits for room that the log takes on another disk

**Found by** an independent model tester of the fixes to storage, by reading. It has been shown in the simulation only.

**Cause.** A new store must [leave room for the rest of the log](bug-repair-closes-the-shop.md). That was asked of the disk of `stores/` even if `log/` had its own, so a store that fitted could wait for up to 1 GiB more.

**Fix.** It is asked only if the two may share their room: under `--disk-limit`, or if both have about as much free when the node starts. Device numbers would not do, since two file systems may draw on one pool.

**Tests.** `FullDiskTest.whatALogHasYetToTakeCountsOnlyIfItIsOnTheSameDisk` and `DiskRoomTest.theLogIsApartOnlyIfItSharesNeitherAPoolNorALimitWithTheRows`. It cost nothing.
