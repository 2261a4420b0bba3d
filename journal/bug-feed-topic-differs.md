# A node that joined without `--feed-topic` sent its shards' events to another topic

**Found by** an independent model tester of the clients and connectors.

**How it showed.** 205 of 500 events never reached the cluster's topic. They were acknowledged in the default topic and deleted from the nodes, and `status` showed no warning.

**Cause.** Each node has its own topic, with a default, and nothing compared them. One node's `--feed off`, in bug 29, was the same mistake.

**Fix.** Nodes tell those that they share a shard with which topic they have. A leader sends nothing while another node of the shard names another topic, and `status` says so.

Storing the topic with the shard would have needed a command to change it. This way a rolling restart still does, and events wait until it is over.

**Test.** `FeedTest.noEventLeavesWhileOneNodeHasAnotherTopic`.

**Still open.** A new model tester gave one node the brokers of another Kafka cluster, which had the topic, and lost that node's events in the same way. Lists of brokers may rightly differ, so nodes
would have to compare Kafka's cluster id, which a node learns only once it connects. There was no time. `FeedTest.noEventLeavesWhileOneNodeHasAnotherKafkaCluster` is expected to fail.

**Cost.** With the feed on, four small messages a second to each such peer. One node's slip holds back the events of every shard that it has a replica of.
