# An upgrade's first start takes any log

**Found by** an independent model tester of the operator's tools, by reading. We reproduced it on real processes.

**How it showed.** Under 0.2.0 each node's `log/` had been moved to a mount. The first start of 0.3.0 came before the mounts, and took the originals. 57 of 93 confirmed orders then read 404. With `stores/` bare, the rows were rebuilt under the mount point, and the true ones were refused afterwards.

**Cause.** A start [knows its log](bug-log-of-another-history.md) by notes that 0.2.0 did not write.

**Fix.** A folder without those notes is refused unless its log holds the last checkpoint of every store, or if its log has entries and there are no stores. Neither befalls a folder that was stopped, killed or frozen, but for a crash in the moment after a snapshot was installed or a replica
deleted. The message names a file by which an operator can vouch for the folder, as for a backup that was copied while the nodes ran.

**Still open.** A log passes if no store has had a checkpoint since it was copied, which is for a minute at most. The folder is then byte for byte that of a node which stopped at the copy, so no rule at the start can tell. So do an old log and old stores together, of any age: a model tester of this fix lost 41 of 85 orders that way. The true disks are then refused, since the folder names the other log. In one run on three nodes, deleting `log-id/` brought all their orders back. A log of another cluster passes if it happens to hold
every checkpoint's term and index. The stores of 0.1.0 are not checked, since their checkpoints show only once they have been imported.

**Tests.** `UpgradedLogTest`, of which `anOldLogThatIsLaterThanEveryCheckpointIsRefused` and `anOldLogBesideStoresThatAreAsOldIsRefused` are expected to fail.

**Cost.** Such a crash or backup needs an operator, once.
