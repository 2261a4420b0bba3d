# The feed waited for a broker that had been replaced

The rest of K54, which is a part of B90.

**How it showed.** A Kafka broker that was cut off, and so refused no connection, delayed the feed by up to about 40 s, although Kafka had named another leader.

**Cause.** Kafka's producer ends a request that has left only by its time-out.

**Fix.** When the producer learns that a partition has another leader, it closes its connection to the former one if a request is under way there. It then sends that request again, as it does after a time-out.

**Test.** `KafkaSinkTest.aSendLeavesALeaderThatFallsSilentOnceAnotherIsNamed` was an expected failure. It counted the producer's requests for metadata, and now waits for the send itself, which no time-out can end. It was not played against a real Kafka.

**Cost.** A planned change of leaders may close a busy connection too, which holds that broker's other partitions up for about half a second.

**What is left.** By reading, a producer that is connected only to the silent broker asks that one for metadata, and so still waits for the time-out.
