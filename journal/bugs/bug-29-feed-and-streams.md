# Bug 29: ways in which events go missing

**Found by** a model that read the manual and the journal for broken promises. Its parts were only reasoned. The first three were reproduced on the simulated cluster.

## One node's `--feed off` discarded its shards' events: fixed

**Cause.** Whichever node led a shard applied its own option, and a failover was enough to give it the lead.

**Fix.** Nodes tell their peers what they were given, and a shard's feed goes off only when all of its nodes say so. Until then the node with `off` keeps the events, and `status` names it.

**Test.** `FeedTest.oneNodeWithoutTheOptionOrWithOffKeepsItsShardsEventsAndSaysSo`.

A model that read the change saw that a node which a full disk keeps down then prevents the very cure. So at `storage_full` a majority is enough, if no running node names brokers
(`FeedTest.offFreesAFullDiskWhileANodeIsDown`).

**Cost.** With room on the disks, the feed can't be turned off in a shard while one of its nodes is down.

## After a restore an `ordersequence` could name another event: fixed

An order that stuck after the copy had `order.stuck` as its second event. After the restore it was authorized, which became its second event too, and a consumer skipped that.

| Considered | Why not |
|---|---|
| Let the numbers jump after a cold start, as versions do | A restart looks like a restore, so every restart of all nodes would leave gaps, which the manual rules out. And a restored order that ends as it did before would tell `payment.captured` twice, where today the repeat is skipped |
| Have consumers go by `data.version` | The same second telling |
| Give each kind of event a fixed number, with room between | Every order's numbers would have gaps, in plain use |

**Cause.** Only the topic knows what was told in the time that a restore forgets, and nothing asked it.

**Fix.** A shard commits the topic's offsets with each acknowledgement (`Bookmark`). After a cold start its leader reads the topic from there before it sends. An event gets its final number when it is
first read for sending: above the topic's last for that order, or none if the topic has told the same (`ToldEvents`). A store of 0.2.0 has no offsets, so it goes by the time of its newest order.

**Tests.** In `FeedTest`, `aConsumerHearsWhatBecomesOfAnOrderAfterARestore` and `whatItHasHeardIsNotToldAgainThoughTheSameCopyIsRestoredTwice`. `FeedIT` restores real nodes beside a real broker.

**Cost.** The feed's user needs `Read` on the topic. After a restore, events wait until each shard has read all that was sent since the backup.

### If Kafka has deleted those records

**Cause.** The read-back passed over the missing part without noticing, and the orders' own counts were used again.

**Fix.** The reader reports a start that lies before the topic's first record, and a shard notices a topic that is not its bookmark's. The orders from before the cold start then number their new events from the
seconds since 2020 (`Gaps`), which is also above what an earlier restore of that copy used, if the clocks are right. Events that the copy already had keep their numbers, and so do later orders.

A quiet shard's bookmark would fall behind the retention, and every plain restart would jump. So leaders ask for the topic's ends every 30 s, and bookmarks follow.

**Tests.** In `FeedTest`, `soItDoesIfTheBackupIsOlderThanTheTopicsRetention` and the three after it. `TopicReaderTest`.

**Cost.** Numbers can jump, also after a plain restart of all nodes that outlasts the retention or changes the topic. A short connection to the brokers every 30 s, and a small write in a quiet shard when the topic has grown.

**What can't be had.** An event that was told in the lost time is now told again under a new number, where it used to be skipped. Take a copy whose order is only placed. In one lost time consumers had
`authorized` as event 2, and in another `stuck`, with the authorization's answer lost. With those records gone the nodes and the providers are the same in both. The first needs `authorized` to be 2, and the second needs more.
The promise is at least once, and a consumer can tell a repeat by its type but can't recover a skip. `FeedTest.whatItHasHeardIsNotToldAgainThoughTheBackupIsOlderThanTheTopicsRetention` is expected to fail.

A second model looked for a way round that, and found none.

| Considered | Why not |
|---|---|
| Give each kind a fixed number, with room for `stuck` between | It would work, but every order would have gaps in plain use, and the released numbers 1 to 5 would change |
| Derive `id` from the kind | A consumer goes by `ordersequence`, and would still handle it twice. The type already tells as much |
| Copy each order's last number forward in the topic, or into a compacted one | Nobody knows which backups exist, so that is every order for ever. A replaced cluster loses it too |
| Hold back what the providers' ledgers show as done before the restore | A call's answer may have been lost, so its event was never told. That turns a repeat into a skip |

## A new subscriber missed the events of its roll-out: fixed

**Cause.** A leader without the service knew of no such subscriber, and deleted each event once the others had it.

**Fix.** Nodes tell their shards' peers which services they run (`Roster`), and each store commits that. A leader that lacks one of them keeps every batch, and the next leader that runs it delivers them.
A service is forgotten only when every node of the shard is heard to be without it.

**Tests.** In `LoyaltyTest`, `theServiceHearsOfAnOrderThatAnOldLeaderConfirmsInItsRollOut` and the two after it.

**Cost.** Four small messages a second to each such peer, always. During a roll-out an old leader writes every event to disk. A service's new version still handles only what it leads: the old one has had the rest.

### If its only node left the shard

**Found by** an independent model tester of the API's edge, by reading. It was reproduced on simulated nodes only, since no release has an optional service.

**Cause.** Once that node was repaired away, all of the shard's nodes were without the service, as after going back. The events that had been kept for it were deleted.

**Fix.** While a shard's nodes differ, each store also commits which of them run every service. It forgets a service only if one of those is still among its nodes.

**Tests.** `LoyaltyTest.theServiceHearsOfAnOrderThoughTheOnlyNodeThatRunsItLeavesTheShard`, and `noEventIsKeptForTheServiceOnceItsOnlyNodeIsRolledBack`.

**Cost.** A shard can't know whether such a roll-out will go on. If it is given up, the shard keeps every event, and in the end refuses orders for want of disk, until one of its nodes has run the service. Its leader logs that.

## A restored sender's events are dropped as repeats

This is one service restored alone, which bug 37 covers.
