# What no provider witnesses

A restored shard has its backup and the providers' lists of calls. Two histories that agree in both look the same to it, so one answer must serve for both. This entry applies that test to three wrong answers (K20 to K22).
`experiments/finds/unwitnessed/answers_after_a_restore.py` (at commit 185d7e7a) shows K21 and K22 on release 0.4.0, and neither on this build. K20 is still open.

## A stuck order reads `pending` (K20)

A provider stores no call that it refuses, so nothing shows that an order got stuck after the backup. Its owner may have read `stuck` and `hold: none`, and bought elsewhere. The restored order then charges the card without any replay.

| Option | Why not, or why |
|---|---|
| A note before an order reads `stuck` | It would wait for the provider that is down |
| Park every open order | Each order that was in flight at a crash would blame a provider that never failed |
| Park an order that was failing in the backup, has not passed that step, and has had the time to spend its retry budget | **Built, and undone.** K20's test passed, and 14 cases of `RestoreTest`, `RecoveryTest` and `FeedTest` failed |
| Let each `pending` order that is older than the retry budget read `replaying` after `recover`, and count no replay | **Built, and undone.** K20's first test passed, as did `RestoreTest` and `RecoveryTest`. Eight cases of the feed failed, since it told of a replay that `replays` denied |
| The same, and count the replay | **Built, and undone.** Three cases of the feed failed. A second restore of the same copy finds the order confirmed, with no trace of that replay, so `replays` falls on a final order. And a consumer hears twice that an order is stuck |

Those 14 cases demand that an order which only waited through the downtime finishes by itself. K20 demands that the same order stays stuck if the cluster ran on for that time. The backup and the providers' lists are the same in both.
A record of how long the lost cluster ran would tell them apart, and neither holds one.

## Too late an `accepted_at` (K21)

Ids never fall, so after a clock is set back they are ahead of their orders' times. A lost order had only its id.

| Option | Why not, or why |
|---|---|
| Always show the id's time | One wrong clock would make all later orders' times wrong |
| Put the lead into the id's low bits | They hold no exact time, and older ids use all of them |
| A new field, or a `reason`, in the call | Adapters store no new field, and may take any `reason` for a note |
| **Spell the time in the key of the first call, and of a cancellation's note** | Chosen. Keys mean nothing to an adapter, and each look-up gives them back |

Only an order whose id is ahead has such a key, from cluster version 5. Inside the shard the time follows the digest of the client's key, which already reaches just those calls.

## The feed (K22)

A lost order now gets an `order.placed`, with its total and no lines. It has the first one's id, so a consumer that had the first skips it. It has a new number, so that one number never has two contents.

`order.stuck` and `payment.capture_failed` now take their id from the replay that they follow. Our first thought was the count of replays. But that count can fall in a restore, and a consumer would then skip the failure of a new replay.
So the id also has the replay's time, which the order's history holds.

## What is left

| Still wrong | Why no rule can mend it in this design |
|---|---|
| `attempt` and `replays` can fall | Any number of refused replays leaves the same records |
| A lost replay that recovery infers is told again under a new id, and one that it can't infer is never taken back | No record has its time. A consumer that heard of it can therefore take a stuck order for moving |
| A lost order can change its partition, if the topic grew after the backup | No record says whether it was accepted before or after that. Its events are all told again in order, so a consumer that skips by id still sees them in order. Bits for the count in each order's id would mend it, and were not tried |
| An order of one history is listed above a newer one of another | Seed 9253928 showed it, and we first took it for K21. Its copy held a dropped order from a clock that was an hour ahead, so later ids were lower. Both orders show the times that they always had, and no record says which clock was right |
| A lost order's `order.placed` has no lines | No provider gives lines back |
