# A repair onto nearly full survivors closed the shop

**Found by** an independent model tester of the fixes to storage. It had been [left so on purpose](bug-moves-onto-short-disks.md), to put a third copy before new orders.

**How it showed.** One of four nodes died, its repair made all survivors short of disk, and every order was refused. Yet a failed node should delay only its own shards' customers, and two copies survive the loss of either.

**Fix.** A repair, like a move, fetches no store that would leave its node short. That alone would leave it waiting at a full node, and hold up the moves to any node that is added. So a node that has refused a store tells the directory that it
takes no more, for as long as that store would not fit. The directory then sends the replica to another node, or back to the one that was lost. If there is none it waits, and takes no turn from other moves.

**A wrong first version** let `aJoinerTakesNoStoreThatWouldLeaveItShort` fail. Once its last move was called off the joiner got a leadership, and the writes that followed filled its log. A new store must now also leave room for the rest of the log, and the
margin for work under way. That test's engine was [changed too](../changed-tests.md).

At first a refusal lasted until the node had room for the size that it had refused, even if an archive had since emptied the stores, as a tester of this fix suspected. It now also ends after two minutes, and `aNodeThatHasRefusedAStoreIsOfferedOneAgain` shows that.

**Test.** `FullDiskTest.aRepairLeavesNoDiskShortAndGoesOnOnceThereIsRoom`, with a node that joins, the lost node's return, and disks that grow.

On real processes, with four nodes of 256 MiB that held 150 each, 50 of 50 orders got 503 before. Now all 50 are accepted, and 7 of 24 shards wait with two copies where 2 did.

**Cost.** Such shards keep two copies until there is room, and stop if one of those two nodes does. A move needs a third of the log's size more room than before.
