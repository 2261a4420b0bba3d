# A founder did not start on a disk without a free byte

**Found by** an independent model tester, and shown again on real processes whose folders were small file systems in memory.

**How it showed.** The node exited with 1 at each start, where it should have answered reads, and `storage_full` to new orders.

**Cause.** Every start wrote `regions` anew, through a draft, though nothing in it had changed.

**Fix.** A file that holds the same bytes is left alone, as `layout` and `cluster` already were. The node now starts, answers, and takes orders again once there is room.

**Test.** `RegionMovesTest.aStartWithTheSameRegionsNeedsNoRoom`. It cost nothing.

## What is left

Two more files do change. A node that joined writes `welcome` at each start, and exits with 1. And any node halts with 70 if it can't save a new map, which a start of all nodes always brings. Neither loses anything.
`NoRoomForTheMapTest` is expected to fail.

A node must not go on with a map that it hasn't saved, since it deletes replicas by it and is told from a restore's leftovers by it. A file that is kept to be deleted in need would not do either: whatever filled the disk takes that room too.
