# A passing read error deletes the log

**Found by** an independent model tester who attacked the fixes for [damage](bug-07-last-copy-deletes-itself.md) and [read errors](bug-33-unreadable-sector.md). Those fixes caused it.

**How it showed.** Reads of the log failed during one start, with no byte wrong. The start deleted every segment and said that nothing had been deleted. With that on three nodes, ten charged orders read 404.
And a lone node that was once started without `log/` refused for good after it had been put back.

**Cause.** Unreadable pages were read as zeros, so that one bad sector costs one frame. A segment of nothing but zeros is a spare, and spares at the log's end are deleted. We had tested one sector, and never a whole disk.
The start without a log left a blank first segment, which then looked like a gap.

**Fix.** With more than four unreadable pages in a segment the node refuses to start. A log with any damage has no segment deleted at a start. A blank first segment before others is dropped.

**Tests.** `DamagedCopiesTest.logsThatCannotBeReadForOneStartAreKept` and `aLoneReplicaStartsOnceItsWholeLogIsPutBack`.

**Cost.** A node with a long run of bad sectors in its log needs an operator, who empties its folder.
