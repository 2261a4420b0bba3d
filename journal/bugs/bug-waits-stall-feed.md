# Shoppers' waiting reads stopped the feed

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A node that held its limit of 100,000 waiting reads sent no events for as long as that lasted, and `status` gave no cause. With 95,000 it was a second behind.

**Cause.** The feed read a shard's events with a wait, also when events were ready, and so needed one of the shoppers' places. It took the refusal for a shard that had no leader.

**Fix.** It reads with no wait. It looks twice a second anyway, and the manual promises no more.

**Test.** `FeedTest.shoppersWhoTakeEveryPlaceForAWaitHoldUpNoEvent`.

**Cost.** The first event after a quiet spell waits for the next look, up to half a second, where it left at once. An idle shard's leader confirms itself twice a second.
