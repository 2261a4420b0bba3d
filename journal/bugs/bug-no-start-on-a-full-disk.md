# A founder did not start on a disk without a free byte

**Found by** an independent model tester, and shown again on real processes whose folders were small file systems in memory.

**How it showed.** The node exited with 1 at each start, where it should have answered reads, and `storage_full` to new orders.

**Cause.** Every start wrote `regions` anew, through a draft, though nothing in it had changed.

**Fix.** A file that holds the same bytes is left alone, as `layout` and `cluster` already were. The node now starts, answers, and takes orders again once there is room.

**Test.** `RegionMovesTest.aStartWithTheSameRegionsNeedsNoRoom`. It cost nothing.

## The map and the welcome (K38)

Two more files do change. A node that joined wrote `welcome` at each start, and exited with 1. And any node halted with 70 if it could not save a new map, which a start of all nodes always brings.

| Option | What became of it |
|---|---|
| Go on with a map that is not saved | A node deletes replicas by its map, and is told from a restore's leftovers by it |
| Keep a file to delete in need | Whatever filled the disk takes that room too |
| Keep the last map, and try again each second | Chosen. To the node the news are just late, as when it is cut off from the directory |

One thing differs from being cut off: this node still reaches the shards. With its old map it would go on accepting a key that has been replaced, where before it had halted.
So while it knows of settings that it can't save, it checks no key and answers 503. It drops other news meanwhile, since a disk can stay full for days and their senders repeat them.
The `welcome` file only stands in for members that don't answer, so a node without room keeps the one that it has.

**Test.** `NoRoomForTheMapTest`. `no_free_byte.py` in [the finds](../../experiments/finds/README.md) fills a real joiner's disk, replaces a key and restarts the node. It passes, and release 0.4.0 halts in it.

## The directory's leader

A node that begins to lead the directory must first save what it has agreed to, and it still halted if it could not. Letting that leader wait had been rejected: its first write might record a cold start before the era had begun, and the next leader would then begin none.
It now waits one step earlier. It wins the election, but opens no store until its map is saved, and so writes nothing. It hands over to a peer that gets room, once that peer's penalty has worn off after about 30 s.

**Test.** `NoRoomForTheMapTest.nodesWithoutAFreeByteOutlastAnElectionInTheDirectory` was an expected failure. In `full_nodes_elect.py` both full nodes of 0.4.0 exit with 70. Now neither does, and they take orders once there is room.

## Archiving waits for that leader

A model tester saw archiving stop after all nodes had restarted on full disks. `disk_walk.py` shows that it takes disks without a free byte: with 10 MiB left the nodes are ready, and report no trouble with the archive.
With none, the directory has no leader that can save its map. A node shelves nothing until the directory has confirmed that the archive has not moved, or orders could be lost in a place that was left. So this stays open, and ends by itself once there is room for the map.
Archiving would free no byte before then anyway, since that takes a checkpoint and a merge. `FullDiskTest.ordersAreArchivedAfterAllNodesRestartWithoutAFreeByte` is expected to fail.
