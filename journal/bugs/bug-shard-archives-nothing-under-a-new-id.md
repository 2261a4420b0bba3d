# A shard archived nothing more once the cluster had drawn a new id

**Found by** a model tester, as a lead from reading the code. It was shown in the simulation only.

**How it showed.** Shard 0 was restored to before the archive had its label, and another shard to after it had archived. That shard's new orders stayed on the nodes for good. By the code, its sweeps also looked under the wrong id.

**Cause.** Shard 0 drew a new id. Nodes wrote under the label's id, and a shard takes only batches under the id that it began with.

**Fix.** All work on a shard's files uses the shard's own id, if it has one.

**Test.** `ArchiveRestoreTest.aShardKeepsToItsIdIfTheLabelsShardIsRestoredFromEarlier`.

**Cost.** None.
