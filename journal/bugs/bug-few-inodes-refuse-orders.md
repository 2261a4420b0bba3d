# An empty disk with few inodes took no order

**Found by** a model tester, on real processes ([the find](../../experiments/finds/stalls/REPORT.md)). The fix for [a disk without inodes](bug-out-of-inodes-halts-nodes.md) caused it, and no release had it.

**How it showed.** Empty disks of 8 GiB with 2,048 inodes gave `storage_full`.

**Cause.** Each free inode stood for 512 KiB, so a reserve of 1 GiB was also one of 2,048 inodes, however few the disk had. The reserve of bytes shrinks on a small disk, and that of inodes did not.

| Option | What became of it |
|---|---|
| Count inodes only in their last quarter, still at 512 KiB each | Not built. This disk would reach `storage_full` and the last reserve at once, so open orders could not finish |
| Give each inode an equal share of the whole disk | Not built. On 1 TiB, two of 2,048 inodes would pass for the whole reserve |
| **An equal share of at most 4 GiB, and at least 512 KiB** | Chosen |

**Fix.** A disk now keeps at most a quarter of its inodes free, and a sixteenth as its last reserve. Nothing changes on one with 8,192 inodes or more.

**Tests.** Both of `FreeSpaceTest` fail with a fixed 512 KiB. In one run of `few_inodes.py`, an order got 202 with 2,014 inodes free, `storage_full` with 398 and with none, and 202 once they were freed. All nodes answered reads at each step.
