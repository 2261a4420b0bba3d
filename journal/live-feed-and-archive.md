# The feed and the archive as settings, and what they cost outside

**The problem.** Both were options of each node. A new Kafka password took a rolling restart, and a node that joined without `--archive` answered 503 for every archived order.
They are now [settings of the cluster](changing-settings.md).

| Choice | Other option | Why not |
|---|---|---|
| The archive's parts keep one `MovableStore`, whose target changes | Stop them, and make new ones | Each runs a loop of its own, and reads in flight hold memory. They already allow for a mount that changes at any moment, which a new address is no worse than |
| The contents of `--feed-properties` are a secret setting | Its path is a setting | A node that joins would still need the file, and a new password a new name |
| A new place is tried before it is stored | Take it, and raise the alarm | A mistyped archive would make every archived order unavailable. So the place must hold the cluster's archive, and brokers must show the topic |
| `off` discards events once most of a shard's nodes have it | Wait for all, as before | It is now one operator's decision, and no longer one node's possible typo. A node ignores it in its first 5 s, when its map may be old or outvoted |

The operator's key can now set Kafka's properties, and `config.providers` can read any file of a node, such as the cluster's secret. So the API refuses that one.

A backup at first had no settings, since a copy that was restored for a rehearsal would attach itself to the real topic, archive and backup. [It now has them](restoring-settings.md).

## The archive's check

It rested one second between files, for ever. Three idle nodes read 2.6 MB/s from an archive of 7.7 MB, or 6.6 TB a month. A shard now rests for a week after each round,
which is 33 MB a month for that archive, and one more round for each restart or new leader. The price is that a loss can go unseen for a week. The time of the last round is not stored, since a restart is a handy way to ask for one.

## Compression

The feed compressed with LZ4, on which a stock KafkaJS consumer stops. That client reads only gzip and plain batches. Gzip would spend the node's one core on what a network carries easily, so the default is now Kafka's own, which is none.

## OAuth

Kafka's client leaves jose4j and Jackson 2 to the application, and the tests never noticed, since the broker brings both. `FeedIT` now logs real nodes in with a signed token.
The client also wants the token's URL in a system property. The node lists an `http` or `https` one itself, unless the JVM was started with a list.
