# A customer with many archived orders could not be erased

**Found by** a model tester, on real processes.

**How it showed.** With 60 orders in 60 files, and a bucket that takes 40 ms for a request, 15 of 15 erasures got 503 and no address went.

**Cause.** A step wanted 100 orders. A look-up is hurried after 2 s, and only a list kept what had been found by then.

**Fix.** An erasure takes any orders that a look-up has found. That alone was not enough for a caller with a time-out, since each repeat began by reading the same newest orders. So the shard keeps the place of an unfinished erasure, from cluster version 5.

**Test.** `ErasureTest.aSlowArchiveLetsAnErasureThroughThoughNoCallerWaitsForAllOfIt` fails without the fix. The tester's case gets its 202 in 3 s. An archive that can't give one order in 5 s still counts as down.
