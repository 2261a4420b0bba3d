# Reading the topic back told events twice, or never ended

**Found by** an independent model tester who tried to break the fix of bug 29, on real processes. Neither was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an upgrade under load, a few orders had `order.placed` to `order.confirmed` again, as events 6 to 9 | 0.2.0 leaves sent events in its outbox. The read-back went by the time, found only such an order's last events, and took the first for new | Events that an earlier release has left keep their numbers. And an event counts as told if a later one implies it | `FeedOutboxTest` |
| With a broker that took 0.6 s to answer, half of the shards sent nothing after a restart of all nodes | Shards took turns of 0.5 s with one consumer, and each dropped the answer to the one before | A turn lasts until it has had an answer, on a thread of its own. After a minute without one, `status` says so | `TopicReaderTest` |
