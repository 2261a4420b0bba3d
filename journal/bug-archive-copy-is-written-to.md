# A node that sees a copy of the archive moves orders there

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The archive had been moved to shared storage, and one node started before the mount that hid the original. It archived its shards there. When its machine was lost, 44 of 115 new orders read 503 for good,
and so did 15 of 48 older ones, whose merged index had gone the same way.

**Cause.** A second node had to find the archive's label, but only once. A copy has that label, and orders were released on the writer's own read-back.

**Fix.** Before a batch counts, another of the shard's nodes must find its index in its own archive (`Witnesses`). Two nodes that share one copy still pass, as two nodes that share the archive do.

**Test.** `ArchiveTest.norDoesACopyOfTheArchiveThatHasItsLabel`.

**Cost.** Two reads of one byte and a round trip for each batch, and a new kind of message. Nothing is archived while neither peer can read the archive. A batch that nobody finds within a minute leaves its two files behind.
