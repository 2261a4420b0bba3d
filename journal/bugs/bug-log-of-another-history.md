# A node starts on a log that is not its folder's

**Found by** an independent model tester of the operator's tools, on real processes. An earlier one had left a lead to it, about a log that is rebuilt under a bare mount point.

**How it showed.** A mount hid a node's original `log/`, all nodes were then restored, and that one node started before its mount. Its log of the abandoned future won every election: 13 of 80 confirmed
orders read 404, and a key charged twice. The log of an earlier cluster made sound nodes exit with 78, also beside an empty folder. And where both `log/` and `stores/` had been copied to
mounts, three nodes that started before them served the originals, and denied every later order.

The same tester passed the check with an old log that lacked a segment, and with one that was copied while its node ran. Nodes whose `log/` led to one folder all started, and overwrote each other.

**Cause.** The [check of the log](bug-late-log-mount.md) compared its epochs with those in `stores/`. It took any later epoch for this node's, though a restore or a new cluster sets the counts back. It had nothing to compare if `stores/` was hidden or empty too. Any damage switched it off, and nothing locked `log/`.

**Fix.** The data folder itself names its log, by a number that both hold and that each start and each orderly stop changes (`LogId`). The two must be equal, so order no longer matters. The folder names both numbers while they change. A log that has a
number is refused beside a folder that names none. A start without both mounts is refused too, so nothing is rebuilt under them. `log/` has a lock of its own.

**A second tester** did the same with `stores/`, which the first fix had left out: one node took an earlier cluster's rows for its own, since its log held their term and index. `stores/` now names the log too. An empty one is
refused as well, or a start before its mount would change the number and shut the real rows out. `DamagedCopiesTest.oneNodeDoesNotStartOnStoresOfAnotherHistory` shows both.

**What the fix broke.** That tester also showed that a log which loses its end after an orderly stop loses its last number, and is refused where it used to be mended. A segment that was cut short now counts as damage at the end
(`aLogThatIsCutShortAfterAnOrderlyStopIsMadeGoodByThePeers`). Last pages that read as zeros or noise [took a further fix](bug-log-loses-its-end-after-a-stop.md).

**Not covered.** A log that is damaged after its last number, or lacks its last segment, may have lost its number, so beside a folder that names one it passes. So does a copy that was taken while the node ran, if the node then crashed. Either counts as an old disk.

**Tests.** `DamagedCopiesTest.oneNodeDoesNotStartOnALogOfAnotherHistory`, `nodesDoNotServeFromAnOldLogAndOldStoresThatLayUnderTwoMounts`, `oneNodeDoesNotStartOnAnOldLogThatLacksASegmentOrWasCopiedWhileItRan` and `aNodeIsNotRebuiltUnderItsBareMountPoints`, and `RealDiskTest.aLogThatTwoFoldersLeadToCannotBeUsedTwice`.

**Cost.** A node that has lost `stores/` or its folder, but not all three parts, no longer mends itself: the operator empties the rest. A start and a stop each take about eight more syncs.
