# After the topic is made again under running nodes, a restore reuses numbers

**Found by** an independent model tester, on real processes, in 2 of 2 runs.

**How it showed.** The topic was deleted and created again while the node ran, and a backup was taken. The new topic grew past the old one's end, and the backup was restored.
An order's new events then took numbers that the topic already had, so a consumer skipped one.

**Cause.** `Bookmark.advance` keeps the larger of the old and the new offset, so the backup has the old topic's. `TopicReader` notices only while that offset is beyond the topic's end.
Later it starts there, and misses what lies before.

**A wrong first try.** Taking the reported offset instead of the larger one. The new test and the rest of `FeedTest` passed, but their topic has one partition. It was not kept, for two reasons that come from reading the code:

- A node reports its last offset in each partition, however old. One without an acknowledgement since the topic was made again would still have the old topic's.
- A new leader's old offsets would move the bookmark back. A plain restart would then read back events that the shard remembers, and keep notes of finished orders for good.

**Fix.** Kafka's id of the topic is part of `Destination`, so a topic that is made again is another destination, and gets a new bookmark. A backup from before the nodes noticed, or from before the topic was made again,
has the old id. That is a gap in the read-back, and [numbers jump over it](bug-29-feed-and-streams.md#if-kafka-has-deleted-those-records). Brokers before Kafka 2.8 have no ids, so only an offset beyond the end shows it there.

**Tests.** `FeedTest.soItDoesIfTheTopicWasMadeAgainBeforeTheBackup`, and `…AfterTheBackup`.

**Cost.** Each node asks for the topic's metadata every 5 s. Events wait until a shard's nodes have all seen the new id.
