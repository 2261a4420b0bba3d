# One bad bit just after a start makes a node refuse its log

**Found by** the simulation, in seeds 9213467, 9216439 and 9209481. [Our own check of the log](bug-late-log-mount.md) had made it. It has not been shown on real processes.

**Cause.** Damage to a log's last frame passes for a torn write. If that frame was a new log's only one, the log read as blank beside its stores. If it held epochs that had been noted beside the rows, the log read as an old one. The first
showed only once the simulation's stores got a folder at their opening, as real ones do.

**Fix.** An empty frame follows both, so that damage to them counts as damage.

**Test.** `DamagedCopiesTest.aBadBitInAnyOfTheFramesOfAStartIsMadeGood`. **Cost.** One more sync when replicas are opened.
