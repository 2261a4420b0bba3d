# A copy of the archive that was one order behind served none

**Found by** a model tester, on real processes (K110).

**How it showed.** A copy with 40 of 41 orders was put back and announced. All 40 got 503, and nothing more was archived. In a second case, an original that an erasure had replaced was put back, and running nodes never read it.

**Cause.** A slice names its newest index, which no scheduled copy has, and nothing could rebuild one. A reader that had seen a replacement never tried the original again.

**Fix.** After an announced move each shard checks all its files, and readers try every version of a file. A first rebuild of the indexes [gave wrong answers](bug-outdated-archive-copy-is-changed.md), and was undone.
The shard now records what each index was made of, which batches took each customer's orders, and where the latest copy is of each order that has several (`Provenance`). A lost index is rebuilt from just its own sources.
If some of those are missing, the result only stands in for it, and only for a lookup that the missing batches can't change (`Detour`). See [the decision](../archive-provenance.md).

**Test.** `ArchiveMoveTest.aCopyThatIsBehindServesTheOrdersThatHaveNotChangedSince`, which was expected to fail, all of `ArchiveGapTest`, and `FileEraserTest.aReaderGoesBackToAnOriginalThatHasBeenPutBack`.

**Cost.** Each order that leaves for the archive costs up to three more reads and three more small writes. The nodes keep a row for each batch, for each order that changed after it was copied, and for each customer, up to 17 million.

**Still open.** An index from before cluster version 5 has no record. Take two histories that differ only in whether that index's batch held a refunded copy of an older order: the nodes and the copy are the same in both, so no reader may show the older order.
At cluster version 4 no move is checked and archiving stops, because 0.4.0 doesn't know the request that records a check.
