# An order keeps its partition through a restore

## The problem

An order's events are spread over the partitions that its shard knew of when it was accepted. If the topic grew after the backup, the restored shard could not tell on which side of the growth a lost order lay.

## Options

| Option | Verdict |
|---|---|
| Put the count into the id | It takes six of the twelve random bits, can't hold every count, and old ids have none |
| Use new partitions only once the backup has the count | A restore to an earlier time loses it all the same |
| Never use new partitions | A topic could not grow |
| Spell the count in the call's key | Every order's key would then be logged as text |
| **Send it as the memo of the calls that name the order's key** | Chosen. It travels behind the key's digest, so no event has a new field |

Sending the memo only once a topic has grown would cost most clusters nothing. But a backup can be older than the shard's first sight of the topic, and then it lacks the first count too.
For the same reason an order that is accepted before that first sight now uses partition 0. No call can carry a count that the shard does not know yet, and one partition is the only count that needs no knowledge.

## Cost

With the feed on, each call that names the key has seven more bytes in the log, and a short memo in its body. Recovery stores a row only for a lost order whose count differs from the one that its stamp gives. With the feed off nothing changes.
Orders that wait while a new topic can't be reached all go to one partition, as do later events of orders from before a move. The rule begins at cluster version 6. Only the rules' unit tests show it, and no real broker was restored.
