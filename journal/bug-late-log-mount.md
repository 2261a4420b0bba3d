# Nodes that start before their log is mounted lose orders

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** Three nodes were started with empty mount points for `log/`. They were ready in 3 s, 265 of 1,062 accepted orders read 404 for good, and a key charged twice.
A cluster of one node that was started without `log/` and `stores/` began again empty.

**Causes.** A node with peers only logged that its log was missing, and went on from its checkpoints. With no better log anywhere, those made the floor. And the map's `started` was only a floor in the
start gate, which works by holding back requests for votes. A sole voter sends none.

**Fix.** A node that has stores and a blank log refuses to start. So does a sole voter with an empty log, if the map says that its group has held data; if it learns that later, its gate stays shut.
Neither writes a frame first, so the next start refuses too, and the log can be copied back.

**Tests.** `DamagedCopiesTest.nodesWhoseLogsAreNotMountedDoNotServeFromTheirCheckpoints` and `aLoneReplicaThatHasHeldDataDoesNotBeginAgainOnEmptyMounts`.

**Cost.** A node that has really lost only its log no longer mends itself. The operator empties its folder, as for any lost disk.
