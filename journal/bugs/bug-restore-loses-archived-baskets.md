# A restore lost archived baskets for good

**Found by** a model tester, on real processes (K113, K78 and K128).

**How it showed.** A restore to before a move took the old place for the archive. A file that was damaged during a recovery was never read again. A second restore missed what the first restored cluster had archived under a new id, and so did erasures. A basket that came back late kept its order's `version`.

**Cause.** The search for lost orders ran once, under one id, and counted as done whatever it had passed over. A move left no mark in the old place.

**Fix.** Nodes leave a note in the old place when a move ends, and a restored cluster that finds it asks for the new one. The search reads every id, runs again in each new home, and goes on trying the files that it can't read. It recalls an order that was archived without its basket meanwhile, and raises its version.

**Test.** `ArchiveMoveTest.aClusterThatIsRestoredToBeforeAMoveAsksForTheNewPlace`, and `ArchiveRestoreTest.basketsComeBackUnderANewVersionOnceTheirDamagedFileIsPutBack` and `aSecondRestoreFindsWhatTheFirstRestoredClusterArchivedUnderItsOwnId`. All four cases pass on real processes.

**Cost.** A shard that an earlier release recovered is searched once more after the upgrade. The note is not written if the old place is dead, or if every node restarts between steps 2 and 4. The baskets then come back when the new place is named.
