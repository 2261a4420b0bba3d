# A backup of 0.2.0 and a replaced topic still made consumers skip events

**Found by** an independent model tester who tried to break the feed's jumps, on real processes: 6 of 6 orders, in 2 of 2 runs.

**How it showed.** A backup from before the upgrade was restored after the topic had been deleted and created again. The orders' numbers were used again, so `payment.authorized` was skipped.

**Cause.** Such a copy has no bookmark, and so no topic's id. A new topic begins at offset 0, which passed for "nothing was deleted".

**Fix.** For such a store the topic must show that it is the old one: by a record from before the copy, or by an event that the shard sent first. Otherwise numbers jump.

**Test.** `FeedOutboxTest.anEarlierReleasesNumbersJumpUnlessTheTopicIsShownToBeTheSame`.

**Cost.** An upgrade that also moves to a new topic makes the numbers of open orders jump.

## A backup from before the nodes had reached Kafka

Such a store has no bookmark either, and has sent nothing that it knows of. On real processes, 6 of 6 orders had `payment.authorized` skipped.

**Fix, if the shop went on after the topic was replaced.** Any event of the shard's orders in the topic shows that it has sent what it doesn't remember. The topic must then prove itself as above.

**Tests.** `FeedTest.soItDoesIfTheTopicWasThenMadeAgainAndTheShopWentOn`.

**What can't be had**, if the new topic has nothing of the shard. Stop the nodes before they have reached Kafka, with an order open, and start them on those disks twice, each time beside an empty topic.
The first start is a plain restart, and must number on without a gap. Let the order stick there, as event 2, with no call reaching a provider. The second start is a restore, and its next event must be above 2.
The disks, the ledgers and the topic's contents are the same in both. A topic's id is random, Kafka doesn't tell when a topic was made, and a restart may take as long as a restore. So one of the two promises must give way.

| Tried or considered | Result |
|---|---|
| Jump in both | Built. A storm in `FeedTest` failed, since power was lost before the first send. So would every shop that mends a mistyped `--feed` by a restart |
| Take no order before the first bookmark | Orders would wait for Kafka, which they must not |
| Leave a mark elsewhere in Kafka before the first send | A group's offsets go with their topic. A second topic needs new rights, and goes with a replaced cluster, which is the likely way to get an empty topic |

`FeedTest.soItDoesIfTheTopicWasThenMadeAgain` is expected to fail, and `aRestartBeforeTheNodesHaveReachedKafkaLeavesNoGap` is the other half of the pair.

## Two runs that hung

Two early runs of the tester's script waited for the feed in vain, and left no logs. They ran in the tester's scratch folder while that was being cleared. Deleting the broker's folder in mid-run gave the same
"gave up waiting for the feed", and deleting only its jars gave another error. Four more runs, two at a time on a crowded machine, passed. So the broker had probably lost its files, but that is not proven.
