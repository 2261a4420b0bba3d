# Orders are accepted while their work is stalled

**Found by** an independent model tester of the fixes to storage, on real processes. The [stall on a short disk](bug-backlog-fills-a-short-disk.md) caused it, and was never released so.

**How it showed.** With `stores/` on an empty disk of 256 MiB and `log/` on a large one, orders got 202 and stayed `pending`.

**Cause.** The margin at which work stalls is a third of the log's size, which followed only the log's disk. So the stall came before `storage_full`. By reading, so it did with a small `--disk-limit` on a large disk that was nearly full.

**Fix.** The log's size follows the smaller of the two disks. A node is short if its real disk is, whatever limit is stated.

**Tests.** `DiskRoomTest.aSmallDiskForTheRowsGetsASmallLogWhereverThatIs` and `aStatedLimitDoesNotHideThatTheRealDiskIsShort`.

**Cost.** A small disk for the rows shortens the log, so a peer that is behind needs a snapshot sooner.
