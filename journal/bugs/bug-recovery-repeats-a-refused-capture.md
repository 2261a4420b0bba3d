# Recovery sent a refused capture again, with no replay

Found by a model that read the recovery rules beside K112.

**How it showed.** Only in a test. An order's first hold had lapsed, and the capture of its second got 400. Recovery captured it, though an operator may have been collecting the money another way.

**Cause.** Once any capture had got `no_hold`, recovery went by the verdicts alone, and a 400 leaves none.

**Fix.** A stored failure stands unless payment has heard a later authorization.

**Test.** `RecoveredChangesTest.aCaptureThatWasRefusedOnASecondHoldStillWaitsForAnOperator`.

**Cost.** None.
