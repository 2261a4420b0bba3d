# A restore made a stuck order pending, and the feed told it twice (K20, K22)

**Found by** the models that designed recovery, who listed both as edges of the guarantees.

**How it showed.** An order that got stuck after the backup read `pending` after `recover`. When it got stuck again, `order.stuck` had a new id. An order that the backup lacked had no `order.placed` if Kafka had been down.

**Cause.** No provider hears of attempts or of events.

**Fix.** The feed is mended, and the status is not. [What no provider witnesses](../what-no-provider-witnesses.md) has the rules, their cost, and the parts that stay open.

**Tests.** `UnwitnessedTest`, and `FeedTest.aConsumerHearsThatAReplayAfterARestoreHasFailedLikeTheLostOne`, which guards against ids that are too stable.
