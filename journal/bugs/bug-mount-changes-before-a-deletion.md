# An erasure could delete a file in the wrong place

**Found by** the author of the fix for K109, by reading.

**How it showed.** In a unit test, a copy took the archive's place just after the last check of the label. The sweep deleted the original there, where nothing replaced it.

**Cause.** The check and the deletion each resolved the path anew.

**Fix.** `FolderObjectStore.deleteReplaced` opens the archive's folder once, and both finds the replacement and deletes through that handle. A bucket has no mount, and deletes as before.

**Test.** `FileEraserTest.aCopyThatIsMountedJustBeforeADeletionLosesNothing`, on real folders. The moment is too short to hit on a running node.
