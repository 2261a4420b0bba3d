# A disk without inodes halted its node

**Found by** a model tester, on real processes ([find 5](../../experiments/finds/disks-and-clocks/REPORT.md)).

**How it showed.** Another program took all inodes, and left most of the bytes. The nodes exited with 70 at their next checkpoint, and again at each start.

**Cause.** An error's text depends on the locale, so a node asks its disk whether a failure was for want of room. It counted only bytes, so this disk passed for a broken one.

| Option | What became of it |
|---|---|
| Recognize the error | The node would live, but accept orders until its log was full, since nothing would look short |
| **Count the inodes as room** | Chosen. Java has no call for that, so `FreeSpace` calls `statvfs` on 64-bit Linux |

**Fix.** Each of a disk's last 2,048 inodes stands for 512 KiB, and the lesser of that and the free bytes is its room. So it passes `storage_full`, the last reserve and a full disk in their usual order. A file system that states no limit is judged by its bytes.

**Test.** `FileDiskTest.aDiskWithoutInodesIsFullThoughItHasBytesToSpare` failed before. It needs user namespaces, and is skipped without them. In `out_of_inodes_halts_nodes.py` all nodes now go on answering reads.

**Cost.** One more system call at each look at a disk. At first it also [closed disks that have few inodes in all](bug-few-inodes-refuse-orders.md).
