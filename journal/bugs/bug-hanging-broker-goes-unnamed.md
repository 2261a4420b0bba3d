# `status` gave no reason while a broker hung

**Found by** an independent model tester of the connectors, who listed it as a lead. With a frozen broker, `feed_trouble` was empty for over 30 s while events waited.

**Cause.** Only a failed send gave a reason, and Kafka's producer waits that long before it fails one.

**Fix.** A send that has had no answer for 10 s is a reason too.

**Test.** `FeedTest.aBrokerThatHangsIsNamedBeforeTheProducerGivesUp`.

**Cost.** None.

## In a read-back

A model tester saw by reading that only sends had the timer. On real processes, a broker that answered the producer and not the reader was still unnamed after 30 s. A read-back now has the same timer, and named it
after 11 s (`FeedTest.soIsOneThatHangsWhileTheTopicIsReadBack`).
