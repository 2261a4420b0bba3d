# A mistyped `feed-topic` was created, and took the events

**Found by** a model tester (K68).

**How it showed.** On brokers with Kafka's defaults the command succeeded, and 0 of 100 events reached the real topic. The new one had a single replica.

**Cause.** A producer's requests for metadata let the broker create any topic that they name, and no setting stops that.

**Fix.** The producer's metadata now forbids it in every request. A check with an admin client would have covered only the command, and not a topic that is deleted to be made again.

**Test.** `KafkaSinkTest.noBrokerIsAskedToCreateTheTopic`.

**Cost.** An operator who relied on the creation must make the topic first.
