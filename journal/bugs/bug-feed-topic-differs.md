# A node that joined without `--feed-topic` sent its shards' events to another topic

**Found by** an independent model tester of the clients and connectors.

**How it showed.** 205 of 500 events never reached the cluster's topic. They were acknowledged in the default topic and deleted from the nodes, and `status` showed no warning.

**Cause.** Each node has its own topic, with a default, and nothing compared them. One node's `--feed off`, in bug 29, was the same mistake.

**Fix.** Nodes tell those that they share a shard with which topic they have. A leader sends nothing while another node of the shard names another topic, and `status` says so.

Storing the topic with the shard would have needed a command to change it. This way a rolling restart still does, and events wait until it is over.

**Test.** `FeedTest.noEventLeavesWhileOneNodeHasAnotherTopic`.

**Cost.** With the feed on, four small messages a second to each such peer. One node's slip holds back the events of every shard that it has a replica of.

## Another Kafka cluster

A new model tester gave one node the brokers of another Kafka cluster, which had the topic, and lost that node's events in the same way.

**Fix.** Lists of brokers may rightly differ, so each node asks its brokers for their cluster's id, and tells its peers that too. The absence of a rival is not enough, since the nodes with the right
brokers may not have reached them yet. So a leader sends only once a second node of the shard has named the same cluster. The sink counts no acknowledgement from any other.

**Tests.** `FeedTest.noEventLeavesWhileOneNodeHasAnotherKafkaCluster`, also with only the wrong brokers up, and `aRollingRestartMovesTheFeedToAnotherKafkaCluster`.

**Cost.** Every node connects as it starts. A node that alone has `--feed`, or alone has ever reached Kafka, sends nothing.
