# A backup of 0.2.0 and a replaced topic still made consumers skip events

**Found by** an independent model tester who tried to break the feed's jumps, on real processes: 6 of 6 orders, in 2 of 2 runs.

**How it showed.** A backup from before the upgrade was restored after the topic had been deleted and created again. The orders' numbers were used again, so `payment.authorized` was skipped.

**Cause.** Such a copy has no bookmark, and so no topic's id. A new topic begins at offset 0, which passed for "nothing was deleted".

**Fix.** For such a store the topic must show that it is the old one: by a record from before the copy, or by an event that the shard sent first. Otherwise numbers jump.

**Test.** `FeedOutboxTest.anEarlierReleasesNumbersJumpUnlessTheTopicIsShownToBeTheSame`.

**Cost.** An upgrade that also moves to a new topic makes the numbers of open orders jump.

**Still open** for a backup whose shard had never reached Kafka. I first let that jump too, and a storm in `FeedTest` failed: power was lost before the first send, and numbers jumped though nothing was restored or deleted.
Both have no bookmark and find nothing of theirs in the topic, so one must give way, and the plain restart is far likelier. `FeedTest.soItDoesIfTheTopicWasThenMadeAgain` is expected to fail.
