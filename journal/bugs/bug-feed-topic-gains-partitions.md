# More partitions made consumers skip events

**Found by** a model that compared the code with Kafka's documentation, and then shown on real processes.

**How it showed.** A topic went from 2 to 3 partitions with 100 orders open, and 61 of those had events in two partitions. A consumer that followed the manual, and skipped what was not above an order's highest `ordersequence`, skipped 46 of 500 events.

**Cause.** Kafka maps a key to a partition by the present count. The manual forbade the change, but adding partitions is the usual way to scale a consumer, and nothing warned.

| Option | Why not, or why |
|---|---|
| Only tell consumers to skip by `id` | It loses nothing, but `payment.captured` can then come before `order.placed`, and consumers written for 0.3.0 would go on skipping |
| Keep the first count for good | New partitions would stay empty |
| Store the partition in each order | A byte in every row, for an event of once a year |
| **The shard keeps each earlier count with the stamp of its last order then** | One small list for each shard. Stamps rise, so a stamp tells an order's count |

The hash is still Kafka's own, so an order that is open at the upgrade stays where it was. The manual now also says to skip by `id`, since that holds after a restore too. A backup from before a change of the count doesn't know when that came,
so the orders that it lacks may get their later events in another partition. The rule by `id` loses none of those.

**Test.** `FeedIT.anOrdersEventsStayInOnePartitionWhenTheTopicGainsMore`, on a real broker.
