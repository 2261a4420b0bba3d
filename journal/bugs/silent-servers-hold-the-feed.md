# A silent login server stopped the feed, and dead brokers held it after it had left them

**Found by** a model tester (K89).

**How it showed.** One renewal of an OAuth token got no answer. 90 s later, 20 of 20 orders had no event, and naming other brokers did not help. In a second case Kafka died and the operator
named another cluster. On a node with 24 shards, the last of 200 new orders reached it after 91 and 120 s.

**Cause.** Kafka's client waits for a token without limit by default, and a producer that waits for one can't be closed. Also, a shard's lane outlived its sink, and stayed busy until the old sink
answered. That sink first tried every queued send, at 5 s each.

**Fix.**

- A request for a token has 10 s to connect and 10 s for each read. The feed's properties can change both.
- A change of settings replaces every lane, and the old lanes' callbacks and timers do nothing. A new lane keeps only the report on the last page that was sent whole. To the order of events this is a change of leader.
- A closed sink fails its queued sends without trying them.
- The look-up that tries new settings is refused after 15 s.

Failing the queued sends alone would have been smaller, but one call that hangs would still hold its shard at the new brokers.

**Afterwards,** on real processes, every order's events came in the first case, and the last came after 2 s in the second. Each ran once.

**Tests.** `KafkaSinkTest.aSendEndsThoughItsRequestForATokenIsNeverAnswered` and `aClosedSinkDoesNotTryTheSendsThatWereQueued`; `FeedTest.brokersThatHangHoldNothingUpOnceTheFeedHasLeftThem` and
`aChangeToBrokersThatNeverAnswerIsRefused`. All four failed without the fix.

**Cost.** A change of settings can repeat one page of events for each shard. A login server that takes over 10 s needs `sasl.login.read.timeout.ms`, and settings whose login and look-up take over 15 s are refused.

**Not tried.** The limit is for each read, so a login server that drips bytes for ever could still hold a producer.
