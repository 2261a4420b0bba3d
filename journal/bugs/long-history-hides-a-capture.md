# An order's own calls outgrew its look-up (B12)

**Found by** a model tester.

**How it showed.** After 330 renewals or 700 replays, the answer to a capture was lost once. The card was charged, and the order read `charging` for good.

**Cause.** Nodes refused a look-up with over 64 KiB of verdicts, although they store none of that list. Renewals and replays have no limit.

**Fix.** That limit is gone, which is enough for an adapter that answers in one piece of up to 8 MiB. Beyond that a look-up may come in pages. An adapter gives pages only to a request that has a `cursor`, so earlier nodes still get the whole list. The library and the simulators do so.

**Tests.** `HttpProviderTest.aKeyIsFoundBehindAnyNumberOfVerdicts`, which replaces a test that demanded the refusal, and `aLookUpIsReadToItsLastPageUnlessItsPagesGoRound`. `KeptJobsTest.aLongLookUpComesInPagesToANodeThatAsksForThem` tests the library.

**Cost.** A node holds all of one order's verdicts in memory while it reads them.
