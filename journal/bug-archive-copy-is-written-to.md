# A node that sees a copy of the archive moves orders there

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The archive had been moved to shared storage, and one node started before the mount that hid the original. It archived its shards there. When its machine was lost, 44 of 115 new orders read 503 for good,
and so did 15 of 48 older ones, whose merged index had gone the same way.

**Cause.** A second node had to find the archive's label, but only once. A copy has that label, and orders were released on the writer's own read-back.

**Fix.** Before a batch counts, another of the shard's nodes must find its index in its own archive (`Witnesses`).

**Two nodes that shared one copy** were each other's witness, as a model tester of this fix saw by reading. On real processes 86 of 135 orders then read 503. A node that has the label and lacks the index now says so, and the batch then does not count. One that says nothing for 5 s is passed over. At first that
went for one that had just reported a file missing too, and a tester lost orders by taking its archive away for 12 s. Such a report now stands until that node finds a file or leaves the shard, or the writer restarts.
A copy that all answering nodes of a shard share is still taken for the archive: nothing tells it from one that has been moved. `norOneThatTwoNodesShare` shows the two cases that are fixed, and `norOneThatAllNodesShare` is expected to fail.

**Test.** `ArchiveTest.norDoesACopyOfTheArchiveThatHasItsLabel`.

**Cost.** Two reads of one byte and a round trip for each batch, and a new kind of message. Nothing is archived while neither peer can read the archive, or while any of the shard's nodes sees a copy or has been down since it saw one. A batch that nobody finds within a minute leaves its two files behind.
