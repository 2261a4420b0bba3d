# Shard 0, restored empty, got no archived order back

**Found by** two model testers (B6).

**How it showed.** Both copies of one file of shard 0's base were damaged, and the adapters had deleted their old calls. After `restore --skip-damaged` and `recover --forget-lost-orders`, all 14 of the shard's charged orders were gone although the archive had them. A later erasure never reached their files.

**Cause.** Only shard 0 has the archive's label, so the restored cluster drew a new id. Several clusters may share a store, so the search for lost orders took no unknown order from under another id. A restore to before the label was written had the same effect, on every shard.

**Fix.** The leader of shard 0 keeps a file `ID/owner-LINEAGE` beside the label. The search takes every order from a folder that names its own lineage, and records that id among those which erasures sweep.

The report proposed to put the label into the backup, or to take it from another shard. The first misses copies of the data folders and ids of other histories, and the second a cluster in which no other shard has archived anything.

**Tests.** `ArchiveRestoreTest.ordersComeBackFromUnderAForgottenIdUnlessThatIsAnotherClusters` and `ErasureTest.anErasureReachesTheFilesUnderAnIdThatARestoreHasForgotten`.

**Cost.** One more small read of the archive every 2 s, by one node.

**What is left.** An archive that only earlier releases have used has no such file. The manual says how to write it by hand.
