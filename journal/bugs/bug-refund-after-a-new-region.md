# After a region was added, earlier orders could not be refunded

**Found by** a model tester, on real processes.

**How it showed.** 6 of 10 refunds got 202 and ended `failed`.

**Cause.** A refund went to the customer's present region, which had never seen the capture.

**Fix.** A call about an earlier order goes to the [former region](../former-regions.md) that knows it. All 10 are now refunded.

**Test.** `RegionChangeTest.earlierOrdersAreRefundedAfterTwoChangesASplitAndAPowerCut`. The simulation's judge allowed no look-up without a call in doubt. It now allows them for orders
that had calls before the list changed, which no random seed has.

**Cost.** Such a call needs a look-up at each former region, outside the gates, and waits while one of them is down. A split needs those regions too.
