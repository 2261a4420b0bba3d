# A clean stop left orders out of the backup

**Found by** a model tester (K11).

**How it showed.** Three nodes of 0.4.0 got SIGTERM at once, under load. A restore lost 1 of 145 baskets. Also, `settings backup=` accepted a folder without trying a write.

**Cause.** A node flushed only as its stop began. When all nodes stop, no group finds an heir, so each takes orders until the ports close. An heir also needs a majority to begin its chain, which the stopping node could take away. A new place was only listed.

**Fix.** `LastFlush` runs after the hand-over, once the port has closed. It ships the groups that the node still leads, and reads the store until the heirs have shipped the others. The short flush before the hand-over stays, since it needs no heir. A new place must pass `StoreProbe`, as the archive's does.

**Test.** `BackupTest.aCleanStopOfEveryNodeLeavesNothingUnshipped`, `aNodeStaysUntilItsHeirHasShippedSinceThatNeedsItsVote` and `aNewPlaceMustTakeAWrite`. On real nodes, three such stops lost none of 458 baskets, and took 1.4 to 2.1 s.

**Cost.** A stop can wait for an heir's next segment, which takes up to a second, and waits 3 s more if the store is down. It still ends within 8 s.

**A leader that ran on** after its peers had stopped dropped what it had not yet shipped, and had no heir to do that. It now goes on for 30 s after its term, with the entries that it had collected. A restore already allowed for a deposed leader's late segment.
`aLeaderWhosePeersHaveStoppedStillShipsWhatItHadCommitted` shows it.

**What is left.** After those 3 s the node logs a warning and stops, since a stop must end before its supervisor kills it. Only the node that takes the change of settings tries the place, and a `--backup` at the first start is not tried. `status` shows the failure in both cases.
