# A store that was mounted in place of a hung one was never used

**Found by** a model tester, on real processes, with named pipes and with a dead FUSE mount.

**How it showed.** Erasures got 202, and the addresses stayed in an archive that every node could read. The backup stood still too. A restart mended both.

**Cause.** Work was given up only when the store's address changed. Calls on the dead mount never return.

**Fix.** After a hang of 20 s, `RemountWatch` lists the store on a new thread. If that is answered while the old call still hangs, the work starts over as after a move. A plain deadline would lose a whole pool of threads to the dead mount each time.
A look loses one, and they thin out to one in five minutes. The patience doubles with each new start, so that a store which is only slow is not given up for ever.

**Test.** `ErasureTest.anArchiveThatIsMountedInPlaceOfAHungOneIsSwept` and `BackupTest.aStoreThatIsMountedInPlaceOfAHungOneGetsWhatItHasMissed` fail without the fix.
