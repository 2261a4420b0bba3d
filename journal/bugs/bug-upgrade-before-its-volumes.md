# An upgrade that started before its volumes never got a cluster id

**Found by** an independent model tester of the operator's tools.

**How it showed.** The first start of 0.3.0 found `log/` and `stores/` empty on all three nodes, since they were mounts. With the mounts back no node
became ready: each "belongs to no cluster", while `init` said that it belonged to one.

**Cause.** A folder needs no id only if an earlier release wrote it, which its `layout` shows, and if it has replicas. The first start saw none, saved no id, and rewrote `layout`.

**Fix.** Such a start is refused before anything is written, and `init` refuses the folder too.

**A model tester of later fixes** got past that with a first start that had a mount and then failed, on a port in use or for want of the other mount. It had saved the id, which ended this check, and had not yet tied the folder to its log. A start before both mounts then served
nothing as everything: 81 of 81 orders read 404, and a key charged twice. The first start that sees a store or a written log now leaves a mark, and a folder with that mark is refused whenever it has neither.

**Tests.** `DataFolderTest.anUpgradeWaitsForItsVolumes` and `anUpgradeWaitsForItsVolumesAfterAFirstStartThatFailed`.

**Cost.** A folder of an earlier release that has lost both must be emptied by hand.
