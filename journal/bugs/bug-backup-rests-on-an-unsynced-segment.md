# The backup went on from a segment whose name was never synced

**Found by** a model tester (K116).

**How it showed.** A leader died between a segment's rename and the sync of its folder, and the backup's disk later lost power. `restore` refused, and with `--skip-damaged` 5 of 35 orders came back whole. It takes a file system less strict than ext4.

**Cause.** The next leader took a file that it could read for a durable one, and wrote only to a folder of its own.

**Fix.** `ObjectStore.sync` makes a file that was found durable, with every folder above it. A leader calls it for the segment that it goes on from, and for the segments of other shards by which it judges a split to be stored.

The folder store had the same gap for deletions, which let a power cut bring erased addresses back (K119). `delete` and `cancelUploads` now sync their folders, also where someone else had deleted the file.

**Test.** `BackupTest.aSegmentWhoseWriterDiedBeforeItsSyncIsMadeDurableByTheNextLeader`, and `ObjectStoreTest.deletionsAndFoundFilesAreSynced`, which reads the real syncs from the JVM's flight recorder.

**Cost.** A few syncs at each change of leader, and one for each folder that a deletion or cancellation visits.
