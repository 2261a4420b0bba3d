# Nodes that start before their log is mounted lose orders

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** Three nodes were started with empty mount points for `log/`. They were ready in 3 s, 265 of 1,062 accepted orders read 404 for good, and a key charged twice.
A cluster of one node that was started without `log/` and `stores/` began again empty.

**Causes.** A node with peers only logged that its log was missing, and went on from its checkpoints. With no better log anywhere, those made the floor. And the map's `started` was only a floor in the
start gate, which works by holding back requests for votes. A sole voter sends none.

**Fix.** A node that has stores and a blank log refuses to start. So does a sole voter with an empty log, if the map says that its group has held data; if it learns that later, its gate stays shut.
Neither writes a frame first, so the next start refuses too, and the log can be copied back.

**A second tester** passed that check with a log that lay under the mount point: one begun by a start without both mounts, or the original of a log that had been moved. 240 of 1,050 orders were lost.
Each store's folder now names the replica's last epoch, which the log holds too. A start is refused if rows are ahead of an undamaged log that has an earlier epoch, or another and no entries.
Refusing whenever rows are ahead would have been simpler, but a crash after a snapshot and a copy of a running node leave that too.

**A third tester** started on the moved log's original before the next checkpoint, when the rows were not yet ahead of it. A log whose epoch is earlier than every noted one is now refused whatever the rows say.
A copy of a running node is then refused too, if the node began a new epoch between the copying of its log and that of its stores.

**Tests.** `DamagedCopiesTest.nodesWhoseLogsAreNotMountedDoNotServeFromTheirCheckpoints`, `nodesDoNotServeFromAnotherLogThatLayUnderTheMount` and `aLoneReplicaThatHasHeldDataDoesNotBeginAgainOnEmptyMounts`.

**Cost.** A node that has really lost only its log no longer mends itself. The operator empties its folder, as for any lost disk.

Epochs only put logs in order, which [was not enough](bug-log-of-another-history.md).
