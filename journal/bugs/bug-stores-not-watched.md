# A running node did not notice that its stores were moved

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** With `stores/` moved away, the node went on. Its next checkpoints would have gone to a new folder, and named files that are not there.

**Cause.** `FolderWatch` knew only the lock and `log/`.

**Fix.** It watches `stores/` too, from when that exists. **Test.** `DataFolderTest.aWatchNoticesThatTheStoresAreGoneEvenIfTheyCameAfterTheStart`. It cost nothing.
