# After a split, a job reported more matches than its preview had

**Found by** a model tester, on real processes (K101).

**How it showed.** A preview matched 40 letters, 200 more orders stuck, and one shard became four. The job took the right 40, but read `matched: 160`, as if somebody else had dealt with 120.

**Cause.** Each half of a split was given its parent's whole count, and bounded it only by all the letters that it had.

**Fix.** A shard that has split off since the preview stores the preview's total with its part, and the job never reports more. Counting each half's old letters would have been a step that grows with the later ones.

**Test.** `SplitTest.aJobMatchesNoMoreThanItsPreviewThoughEachHalfOfASplitHasLaterLetters`.

**Cost.** One more field in a job, which release 0.4.0 ignores. A job that it started keeps its count.
