# A crowd of the largest orders crashed all nodes

**Found by** a model tester (B51).

**How it showed.** 1,500 callers for each node sent orders of 253 kB, and obeyed `Retry-After`. The nodes ran out of heap within about a minute.

**Cause.** After a pause, a write waits in `LateWrites`. It had been parsed by then, but was charged to the budget only afterwards, and a full collection is such a pause. A forwarded order was charged to nobody on its leader, and a body kept its doubled buffer.

**Fix.** `HttpApi` charges every request with a key in one place, before it is parsed, and the call gives the charge back when it is answered. That replaces three separate charges. A leader charges a request of over 4 KiB for as long as it holds it.

**A wrong guess.** I thought that this was all, but with the 819 MiB heap of a 2 GiB machine a node still died, after 65 s and 35 s in two runs. In its heap dump requests took about 140 MB, which is within their budget, and recent rows took 300 MB.
Their allowance was 128 MiB whatever the heap, and while the disk is behind they take up to four times that. It now shrinks with the heap, to 38 MiB for that one.

**Tests.** `BudgetTest.writesThatAreHeldBackAfterAPauseAreChargedMeanwhile`, `ReadFloodTest.largeOrdersThatWaitOnTheirLeaderAreChargedThere` and `NodeMemoryTest.aSmallHeapKeepsFewerRecentRows`.

**Cost.** An ordinary order is charged once, as before. One that is shed in an overload is now charged and released too. A node with less than the usual heap makes more checkpoints in a sale. I measured neither.

**Afterwards,** with heaps of 819 MiB, no node died under 1,500 or 3,000 callers each. In the first 20 s, up to 85% of ordinary orders got 503, and later about one in ten. In a run that shared its cores with another cluster, no node died either, but nearly no request was answered.
Since large requests [wait apart](../request-queue.md), about one ordinary order in twenty got 503 in one run with the default heap, mostly as `unavailable`.
