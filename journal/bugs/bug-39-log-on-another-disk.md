# With `log/` on another disk, nodes halt later

**Found by** an independent model tester of the environment, on real processes.

**How it showed.** Each node's `log/` was moved to another file system and linked. All three were ready, and halted with "Invalid cross-device link" when the first segment was half full, and at every start after that.

**Cause.** Spares were kept in `log-spares/` and renamed into `log/`.

**Fix.** They are kept in `log/spares/`, and the log's folder is never renamed. The disk guard watches both disks, and a stated limit counts what is behind the link. The report suggested refusing such a folder, but
a log on its own disk is a sound wish, and nodes without spares already ran that way.

**Tests.** `SharedLogTest.sparesAreOnTheLogsDisk` and `DiskRoomTest.countsALogThatIsKeptElsewhere`.

**Cost.** The first start after the upgrade deletes `log-spares/`, and writes the spares again.
