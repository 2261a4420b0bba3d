# A copy of the archive that was one order behind served none

**Found by** a model tester, on real processes (K110).

**How it showed.** A copy with 40 of 41 orders was put back and announced. All 40 got 503, and nothing more was archived. In a second case, an original that an erasure had replaced was put back, and running nodes never read it.

**Cause.** A slice names its newest index, which no scheduled copy has, and nothing could rebuild one. A reader that had seen a replacement never tried the original again.

**Fix.** It is only partly fixed. After an announced move each shard checks all its files, and archives in front of the indexes that are lost. Readers try every version of a file.
The copy's own orders still get 503 until the missing files are back. Rebuilding the indexes served them, but [gave wrong answers](bug-outdated-archive-copy-is-changed.md), and was undone. See [the decision](../archive-only-copy.md).

**Test.** `ArchiveMoveTest.archivingGoesOnInACopyThatIsBehindAndAllIsServedOnceItsFilesTurnUp` and `FileEraserTest.aReaderGoesBackToAnOriginalThatHasBeenPutBack`.
`ArchiveMoveTest.aCopyThatIsBehindServesTheOrdersThatHaveNotChangedSince` is expected to fail.

**Still open.** A second model tester showed two more cases. The orders of a newer copy that is still incomplete get 503 too. At cluster version 4 no move is checked and archiving stops, because 0.4.0 doesn't know the request that records a check.
