# An erasure looped while its shard archived

**Found by** a model tester, on real processes.

**How it showed.** With a batch archived each second, an erasure of 28 orders got no answer in 60 s, made over 1,200 reads, and read on after its caller had gone.

**Cause.** A copy was taken back only if the archive's edition had not changed since its look-up, and any other customer's batch changes that. Refunds, shipments and late events had the same rule.

**Fix.** The [notes on copies](../archive-provenance.md) say with which edition an order last left the nodes, so a copy is now turned down only if its own order has left since. An empty look-up ends the walk in any edition, since whatever left meanwhile had been erased on the nodes.
An erasure ends when its caller has gone, or has got no further for 3 s. A refund or shipment gives up after ten copies. Before cluster version 5 there are no notes, so these end in 503.

**Test.** `ErasureTest.aCopyIsTakenBackThoughOtherOrdersWereArchivedSinceButNotOnceItIsOutdated` and `anErasureStopsOnceItsCallerHasGone` fail without the fix. The tester's case gets its 202 after 28 reads.

The tester also saw a waiting read on a frozen node return an old version of an archived order. That is no bug: the copy was the latest at a moment within the request.
