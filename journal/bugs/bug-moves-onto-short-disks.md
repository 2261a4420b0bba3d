# A move or a repair fills its new node

**Found by** an independent model tester of the fixes to storage, as two leads. We reproduced both on real processes.

**How it showed.** A node with 128 MiB joined three with 512 MiB and plenty of room. It took eight shards, was then short, and 63 of 100 orders got `storage_full`.
And when one of four nodes with 92 of 256 MiB free was killed, its repair made all survivors short, and every order was refused.

**Cause.** The directory gives a node no more once it *is* short, but a snapshot was fetched whenever it fitted beside the last sixteenth of the disk.

**Fix.** A move fetches no store that would leave the node short, counting the room to merge it. It waits, and the node's log says why. The same joiner now stops before it is short, and all 100 orders are accepted.

A repair at first still went on until the node was short. It [now waits too](bug-repair-closes-the-shop.md), and a move that waits is called off.

The first version counted the room to merge twice, and a tester showed a drain of two large stores that fitted and never ended. Only what exceeds the node's reserve counts now.

**Tests.** `FullDiskTest.aJoinerTakesNoStoreThatWouldLeaveItShort` and `MergesTest.theRoomToMergeAFurtherStoreCountsOnlyBeyondWhatIsReserved`.

**Cost.** The smallest disk of a shard still fills first, as orders come.
