# A new cluster of one node refused to start on a fresh mount

**Found by** an independent model tester of the fixes to storage. The fix of bug 8 had caused it.

**How it showed.** With `stores/` on a new ext4 file system, the first start said that the log was missing, and advised a restore.

**Cause.** A lone node refuses to begin a log beside existing stores, and `lost+found` counted as one.

**Fix.** That name is left out. **Test.** `DamagedCopiesTest.aLoneReplicaBeginsOnAFreshMountForItsStores`. It cost nothing.

**Other names** did the same, such as `.snapshot` or a file that marks a bare mount point, as a later tester supposed. They also passed for replicas in the check that an upgrade's volumes are mounted.
Only names of the forms that stores and segments have count now. The test has those cases, and so has `DataFolderTest.strayNamesInBareMountPointsAreNoReplicas`.
