# An erasure was marked done while a file kept the address

**Found by** a model tester, on real processes (K76, K102 and K119).

**How it showed.** After a split, with listings that took 60 ms, 2 or 3 of 60 erased addresses stayed. Sweeps also paged with "….partial is missing". After a power cut, deleted files were back.

**Cause.** A listing is no snapshot, so it can miss both an old version and its replacement, and a file with no version counted as clean. So did a damaged one. A sweep cancels its siblings' uploads, which they reported as a lost file. Deletions were not synced.

**Fix.** A file is clean only once a version was read intact, and its folder lists the same twice. Otherwise it is tried eight times, and then raises an alarm while its erasures go to the back of the queue. A cancelled upload is tried again quietly. A move is followed by a sweep, since its copy may have both a file and its replacement. The folder store syncs deletions.

**Wrong first try.** Asking the directory once for each file made the slow node's last sweep late, and the case still failed with one address. Sixteen files now share one question.

**Test.** `FileEraserTest.aListingThatMissesEveryVersionFailsNoReadAndEndsNoErasure`, and `ErasureTest.anErasureWaitsForADamagedFileAndKeepsTheAlarmOn`, `anOriginalThatAMoveCopiesBesideItsReplacementIsSweptAgain` and `aWriterThatStandsStillAcrossTheSweepJustBeforeItsWriteWritesNoErasedData`, and `ObjectStoreTest.deletionsAndFoundFilesAreSynced`. On real processes the split's case passed five times in a row, and the power cut's once.

**Cost.** A sweep lists each of up to 256 folders twice. A file that stays damaged has its shard swept four times in each `erase-within`.
