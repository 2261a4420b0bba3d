# Letting an order wait

## The problem

An order was charged and final in 63 ms, so nobody could review it, cancel it or charge it on shipment. A model tester turned 0.5.0 down for that, and proposed one mechanism: an order waits between two steps until somebody passes or cancels it.
A review named three traps: a second booking closes the shard, a restore reads any undo at the warehouse as a cancellation, and a restore captures any booked order.

## Every way out of a wait leaves a note

The proposal gave a note to a pass, but none to a timeout, "since the deadline gives the same result again". That fails twice. A restore can lose the moment at which the wait opened, and with a lost basket the timeout itself.
And an order that timed out into an outage can read `stuck` without any provider hearing of it, so a recovery would have to read and park every waiting order.

So a timeout takes the same path as a pass or a cancellation, and a renewal of the hold is announced by a note too. Then an order of which the providers have heard nothing since the backup has only waited, in every history.
Recovery never reads it, however many there are. The price is one more call for each wait.

| Which provider takes the note | Verdict |
|---|---|
| Both, as for a cancellation | A pass would survive one outage, at twice the calls |
| **That of the step which waits** | Chosen. The order could not go on without that provider anyway |

## Starting a step after its wait

A step reads from the basket whether it has waits before it. If so it ignores the event of the step before, and intake starts it. Finding the field costs a walk over the basket's top-level tags, and no object.

That broke a rule: a cancellation must not overtake a start, and it used to follow the starts from payment onwards.

| Option | Verdict |
|---|---|
| Send the start through the step before | It needs three events, has no place for a free order, and a parked one would leave the order pending with no way on |
| Defer the cancellation at the step until intake's word has come | That word leaves no trace if the step's state has come and gone, so it could wait for ever |
| **The cancellation enters at the last step that intake has started** | Chosen. It is one field, and both events use the same stream |

## The three traps

- Nothing is booked twice. A wait before the confirmation keeps the booking's event, and hands it to intake again.
- A pass's note at the warehouse is an `unbook` with a reason, which the ledger never counted as an undo.
- The booking's key spells the places of the waits that follow it. Recovery confirms a booked order only if each has its note. A key was chosen over the basket because the basket can be lost.

## Holds

The hold is renewed at its deadline, by the replay's own machinery. Payment makes one hold in each replay, so a renewal counts as one. A count of its own would be clearer, but `verify` and the steps both hold each further hold against `replays`.
Renewing only at the pass was the other option. It costs fewer authorizations, but the warehouse would pack for days on a card that is no longer good.

### How narrow the second hold can be

The guarantee "a second hold needs a replay" had gained an exception for a wait that outlasts the first hold. The code went beyond even that: any order that left a wait with under an hour on its hold was authorized again, and the timer renewed a hold whose wait would have ended first.

| Option | Verdict |
|---|---|
| Extend the hold in place | It would remove the exception, but the providers' API has no such call, and an adapter would have to hide a second authorization behind it |
| Renew only if the order asks for it | The exception stays, and by default a week's wait ends as `stuck` |
| **Renew only a hold that would end before the order can be confirmed** | Chosen. The timer renews if a running wait's `until` lies beyond the hold's end, and only once the provider's clock shows the last hour. After a wait a hold is used until 3 s before its end |

The hour of margin was for a capture that meets an outage. Goods now leave only after the capture, and a capture that finds its hold expired is replayed once by itself, so after a wait that margin bought little. It also cost orders, since a guest's card is declined when it is authorized again.
The outside check now fails a second hold that nobody asked for, unless the order has a wait and the first hold stood until its last tenth.

## Many waiting orders

A waiting order has left its slot. It is counted apart from the backlog, and for each bucket, so that a split divides the count without reading an order. Its timeout is one row in the timer, on the store's elapsed time.
Time of day would keep `until` exact through an outage of the cluster, but one clock that is an hour ahead would cancel orders early.

### A million timeouts in one second

`bench/spikes/waits` fills a cluster with orders that wait before shipping, splits every shard, and lets all waits time out in one second of a flash sale. With only three cores, these runs had one node on one core, with no replication, and four shards that became eight.
The simulators and the load shared the other two, and the machine's disk was shared with other work. Each row is a single run. The sale had 1,500 orders a second, which alone keeps the loop busy for 28% of its time, with an accept p99 of 19 to 23 ms.

| Pace | Waiting | Timeouts a second in the sale | Accept p99 in the median second | In the worst second | In the worst minute |
|---|---|---|---|---|---|
| Up to 1,000 a second for each shard | 300,000 | 4,027 | 59 ms | 171 ms | Not kept |
| The same | 597,000 | Not kept | 105 ms | 236 ms | 172 ms |
| Until the loop is busy for 72% of its time, as for a backlog | 300,000 | 2,174 | 31 ms | 134 ms | 48 ms |
| **Until 55%** | 996,000 | 1,467 | 26 ms | 375 ms | 272 ms |
| The same | 600,000 | Not kept | 26 ms | 60 ms | 36 ms, with reads and lists at 42 ms |
| The same, on a later build | 996,000 | Not kept | 25 ms | 51 ms | 35 ms, with reads at 72 ms and lists at 71 ms |

The first run at 55% broke the limits in two bursts of six seconds, in which even the median accept took 200 ms. Their cause was not found. The machine's disk was under pressure in those minutes, and the two later runs, which sampled each thread, had no such burst.
That first run passed `verify` for 1,176,000 orders, and its last timeout came 326 s late. The others were not verified.
The last run's reads were over their limit of 50 ms. A load's own first seconds have slow reads, but that run's series was not kept, so the timeouts are not cleared of it.

A fixed bound can't be right, since a node may lead one shard or twenty. So `SparePace` feels for the node's spare time, as the backlog's drain does. Two more things were wrong:

- A shop whose orders all have a grace period needs as many timeouts as it has orders, and would have fallen behind for good on a node that is 55% busy. So each order that begins to wait pays for one timeout, whatever the load.
- After a split the other half's rows used up a round's allowance, so each split halved the pace. They are now dropped 500 at a time beside it.

| Waiting orders | Live heap | Files of rows | Idle CPU | Splitting 4 shards into 8 |
|---|---|---|---|---|
| 0 | 18 MiB | 0 | 8% | |
| 300,000 | 103 to 116 MiB | 130 to 147 MiB | 4 to 5% | 2.6 to 3.8 s |
| 600,000 | 104 MiB | 346 MiB | 9% | 3.8 s |
| 996,000 | 133 MiB | 515 MiB | 4% | 3.8 s |

None counted toward the backlog. The heap fell to 66 to 83 MiB at the split, which writes out the recent rows.

A later run, at b942eda2, filled one node of one core with `plain` orders that wait before payment, at 6,000 a second in four shards. It was meant to reach ten million, and was stopped at three for want of disk, before its split.

| Waiting orders | In the backlog | Live heap | Files of rows |
|---|---|---|---|
| 994,117 | 0 | 50 MiB | 270 MiB |
| 1,990,117 | 0 | 62 MiB | 560 MiB |
| 2,986,117 | 0 | 48 MiB | 764 MiB |

### Ten million waiting orders

One run at 6b2cbb43 reached ten million. It had one node on one core, with no replication, backup or archive, and four shards. The simulators and the clients had two other cores. The machine's cores and disk were shared with other work.

`larkspur load` reads each open order again before it ends, and so took nearly four minutes for a million. A throwaway script took its place, and drove the cluster with the functions of `bench/spikes/waits`.
It kept one order in flight on each of 512 connections. Each order had two lines, a UUIDv7 key, one of 40 million customers, and a wait of 30 days before payment. The script counted the 202s, and sent an order again under its key after a 503 `overloaded`, which happened 126,713 times. No other answer came.
It paused at each row of the table, for `/v1/cluster`, `VmRSS`, the total of `jcmd GC.class_histogram`, and `du`. Without the pauses, the fill took 740 s.

| Orders that got 202 | Counted as `waiting` | In the backlog | Live heap | Resident memory | Files of rows | Orders a second since the row above |
|---|---|---|---|---|---|---|
| 0, while the node warmed up | 0 | 0 | 42 MiB | 1,743 MiB | 0 | |
| 1,000,000 | 1,000,000 | 0 | 76 MiB | 1,803 MiB | 222 MiB | 12,000 |
| 2,000,000 | 2,000,000 | 0 | 79 MiB | 1,815 MiB | 510 MiB | 15,600 |
| 4,000,000 | 4,000,000 | 0 | 76 MiB | 1,839 MiB | 1,126 MiB | 15,500 |
| 6,000,000 | 6,000,000 | 0 | 78 MiB | 1,847 MiB | 1,629 MiB | 14,200 |
| 8,000,000 | 8,000,000 | 0 | 85 MiB | 1,867 MiB | 2,328 MiB | 13,200 |
| 10,000,000 | 10,000,000 | 0 | 87 MiB | 1,884 MiB | 2,876 MiB | 11,800 |
| After the split and its sale | 10,000,000 | 0 | 47 MiB | 1,986 MiB | 3,098 MiB | |
| After two kills and 2,000 passes | 9,998,000 | 0 | 31 MiB | 2,045 MiB | 3,542 MiB | |
| Once the merges had ended | 9,998,000 | 0 | 31 MiB | 2,086 MiB | 2,347 MiB | |
| Just after 300,000 more, and a third kill | 10,298,000 | 0 | 154 MiB | 1,789 MiB | 2,462 MiB | |

The log took another 1,025 MiB throughout. The backlog limit was five million, and refused nothing. Most of the resident memory is the heap of 1,536 MiB, which has that size from the start.

| Step | Result |
|---|---|
| Splitting 4 shards into 8, at second 40 of 100 s of `flash` at 500 orders a second | 3.8 s, as with a million. All 50,000 orders were accepted and settled |
| That sale's accept p99 | 17 ms in the median second before the split, and 19 ms after it. **At the split two seconds were over 50 ms, the worst at 430 ms.** Four of the sale's first six seconds were too, at up to 138 ms. The worst minute had 78 ms |
| The count, asked for five times a second in that sale | 10,000,000 in 542 of 544 answers. The other two came during the split, named the new shards as unanswered, and gave no count |
| `kill -9` and a start | The count was back after 11.5 s, and `/readyz` answered after 16.3 s |
| The same, with the node's files dropped from the page cache by `posix_fadvise` | 9.4 s and 14.1 s. Both kills came after the split had written out the recent rows, so there was little log to replay |
| Passing 1,000 orders after each start, one at a time, spread evenly over the fill | All got 202, and were confirmed and charged. The count fell by exactly 1,000 each time. A pass took 148 and 159 ms in the median, with the simulators as `flash` had left them |
| Reading every 2,000th order after each start | All 5,000 had their lines, total, address and `until`, and those not passed were still waiting and uncharged |
| Paging through all of `/v1/waits`, 100 at a time | 9,998,000 entries, all different, in 456 s. That equals the count |
| A third `kill -9`, halfway through 300,000 more orders, with 512 in flight | Ready after 13.7 s. The script sent the 512 again under their keys, and the count rose by exactly 300,000. In the next half minute the cold node took only 1,100 to 4,900 orders a second |
| `verify --accepted-from` the end of the fill | Passed for the sale's orders and the 2,000 passed ones. The fill left no history, so it judged no other order and no wait |

So the orders filled no backlog and blocked no split. The guess that they cost only disk was wrong in two ways:

- **The cache of the files' indexes grows with them.** It held 91 MiB at ten million, 173 MiB after the split, and 129 MiB after the second start. It is outside the heap, and [has a limit](../docs/storage.md#memory), which this run did not reach.
- **Each seal writes its shard's waiting orders again,** since it merges all files up to its cut, and only finished orders and keys leave them. A seal of 5 to 18 MiB took 25 to 45 s after the split, and one left a new file of 241 MiB beside it.
  Merges get a sixth of a core, so they fell behind the fill, and the last seal ended 14 minutes after it. In the 313 s after the second start they took 53 s of CPU and wrote 2.8 GiB. The node was 22 to 31% busy in every pause from two million on, and 3% once the merges had ended.
  That may also be why the fill slowed. At the normal load a shard has a cut about once an hour, so by arithmetic all waiting rows are written about once an hour.

## What the seeds found

| Found | Cause |
|---|---|
| A free order passed a wait before payment that nobody had passed | Recovery took every free order past payment, which leaves no record of it. P32 caught it in four of 460 seeds |
| Timeouts never fired in a shard whose share of the limit was lent out | They take only half of the allowance, which was 0. An idle shard now takes one at a time |
| The judge waited for timeouts a week ahead | A split leaves each half the other's rows until they are due. The judge now looks only at a shard's own |

## What the outside check found

Its scenario `waits` now has a split, an outage, an archive, erasures, renewals and a restore. In its first run, of 18,433 orders, one pass was answered 409 `wait_closed` although it had let its order be authorized: a cancellation had come between the pass's note and its answer.
The request that made a pass now gets 202 in that case, and a second run, of 19,325 orders, held every promise that it judges. The manual also promised that a restore parks every unfinished order, which was never meant for one that has only waited.

## What is left

- Millions of waiting orders have not been measured with three replicas, and nor have timeouts whose rows have left the page cache. A timeout reads its order on the loop.
- Each seal writes all of a shard's waiting orders again. Sealing those that have waited for long would end that.
- With an archive, each sweep reads the waiting orders again. What that costs is not measured, and nor is a restore of millions.
- The pace looks at the loop's time and not at the disk's, so it does not slow down when syncs do.
- A renewal that is declined rejects the order. It could open the wait `payment` for another card.
