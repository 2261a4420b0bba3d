# Leaving a topic and returning to it moved orders to other partitions

**Found by** a model tester.

**How it showed.** A topic grew from 3 partitions to 12. `feed-topic` then named another topic for 4 s. Afterwards 38 and 35 of 50 orders had events in two partitions of the first.

**Cause.** A shard kept the earlier counts of partitions only for the present topic, and dropped them when the topic's id changed.

**Fix.** From cluster version 5, a shard stores the counts of a topic that it leaves in a row under that topic's id, and takes them up again when it returns. A list in the feed's bounds would have done too,
but those are written with every event, so the list would have needed a limit. On real processes 0 of 50 orders moved, in one run.

**Test.** `FeedPartitionsTest`, whose two cases failed without the fix.

**Cost.** Each shard keeps one small row for each topic that it has left. It is read and written only when the topic changes.

**Old brokers.** Before Kafka 2.8 every topic has the same id. From cluster version 5 a shard tells such topics apart by their cluster and name. `FeedPartitionsTest.alsoIfTheBrokersAreTooOldToGiveTopicsIds` shows it. It was not run on such a broker.
