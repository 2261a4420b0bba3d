# A backup that hung kept erased data on a node

**Found by** a model tester, on real processes.

**How it showed.** The backup's folder hung as a full copy fell due, and was then replaced. A customer who was erased later stayed in `stores/exports/`, while purges were logged as done.

**Cause.** A full copy links the rows' files, and the thread that would have unlinked them hung.

**Fix.** `Purger` deletes a copy that nobody has read for half of `erase-within`. Closing it when the backup moves would have missed a backup that stays hung. A copy that has been deleted refuses to be read, since an empty folder would pass for an empty store.

**Test.** `ErasureTest.aBackupThatHangsKeepsNoCopyOfTheRowsOnTheNodes` fails without the fix. The tester's case passes.

**What is left.** A copy that is being uploaded keeps its files for as long as that takes.
