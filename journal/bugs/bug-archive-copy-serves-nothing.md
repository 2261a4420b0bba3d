# A copy of the archive that was one order behind served none

**Found by** a model tester, on real processes (K110).

**How it showed.** A copy with 40 of 41 orders was put back and announced. All 40 got 503, and nothing more was archived. In a second case, an original that an erasure had replaced was put back, and running nodes never read it.

**Cause.** A slice names its newest index, which no scheduled copy has, and nothing could rebuild one. A reader that had seen a replacement never tried the original again.

**Fix.** After an announced move each shard looks for all its files, and rebuilds missing indexes from the files of orders. The slice keeps a note of what is lost, so a lost order gets 503, an order that returns to the nodes is looked up at the providers, and files that turn up are taken in. Readers try every version of a file. See [the decision](../archive-only-copy.md).

**Test.** `ArchiveMoveTest.aCopyThatIsBehindServesWhatItHoldsAndTheRestOnceItsFilesTurnUp`, `aRebuiltIndexHasEachOrdersLatestCopy` and `anOrderWhoseLatestCopyIsLostIsLookedUpAndNotRefundedAgain`, and `FileEraserTest.aReaderGoesBackToAnOriginalThatHasBeenPutBack`. Both cases pass on real processes.

**Cost.** It needs cluster version 5. A move reads every index once, and a rebuild reads the files of the shard's family once. While files are lost, a list leaves their orders out, and an order whose latest copy is lost reads as its earlier one.
