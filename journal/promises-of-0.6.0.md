# The promises of 0.6.0, checked from outside

A model tester who wrote none of the product listed what the brief and the manual promise, recorded what clients sent and got back under faults, and held the record against each promise.
The rig is the outside check in `tests/outside`, and the ids below are the rows of its report. The earlier list, `experiments/finds/promises/PROMISES.md`, was of bf8f0def.

```sh
tests/outside/run --only machines market-copies market-backups rush --seed 201
```

## What nothing judged

The outside check had no order with several waits, no second card, no refund or parcel by line, no staff, no webhook and no lost machine. It never looked at `not_executed`, and sent no late try.
Its claims had two tabs, and were judged only at the end. Its simulators had the last guard on, which can hide a mistake of the nodes. No run stored the 96 MiB after which a shard seals, so it had never read a sealed file.

The four new scenarios cover these, with the rows D26 to D32 and two more rules under D22. Each new rule has a test that hands it a doctored record, in `tests/outside/tests`.

## The finds

### A restore changed a final status

This was a regression of c068c71a, lived for under half an hour, and was in no release. Seed 2 of `market-backups` met it in one order:

1. The order's first authorization was held up on its way. A look-up closed its key, and the second try was declined.
2. The order was rejected, and the webhook got `order.rejected`.
3. The first try arrived and was blocked. It now stood after the second one in the provider's list.
4. The nodes were restored to a time before the decline. Recovery took the blocked try for a later one, and parked the order as `stuck`. An operator cancelled it, and the webhook got a second ending.

No shopper had read the order in the second before the restore, so only the webhook's judge saw it. A direct reproduction gave twelve declined orders the fault `late`, and restored an earlier copy.

| Build | First tries that arrived late | Orders that were no longer `rejected` |
|---|---|---|
| c089c999, before the change | 11 | 0 |
| 68827e40 | 8 | 8 |
| 11cc2ee0, after the fix in 68a7a1c8 | 6 | 0 |

### An early amendment was ignored

Seed 102 of `machines` had an order that was amended while its authorization was under way, and then became stuck. Its replay, two minutes later, held the old total and asked the warehouse for the old quantities.

A direct reproduction amended an order from 1,005 to 5 while payment was down, by dropping a line, and then sold that line out. The replay held 1,005, and the order was rejected as `out_of_stock` for the line that it no longer had.
Since 5f1ad362 such an amendment is refused until its wait is open. In the same reproduction the order now keeps its lines.

An amendment while a hold's renewal waits for payment still leaves a hold for the old total. The booking and the capture were right, and the manual now says that this can happen.

### A refused pass took effect

This one is open. In seed 201 of `machines`, two of 20,775 orders got a pass, and a cancellation 0.2 s later. Each pass was answered 409 `wait_closed`, but the order showed the wait as `passed`, and the webhook got `wait.passed`.
The manual says that a request with a 4xx has changed nothing. Both orders were cancelled, and no money moved.

Both came soon after a machine had returned. By the code, a request comes as its own repeat after a change of leader, and a repeated pass of a cancelled order is refused. That cause was not proved. D26 was left strict, so a run that meets this fails.

### Smaller things

None of these loses anything.

- An order that a restore brings back without its basket shows no waits either. If recovery cancels it, the repeat of a pass that had got 202 gets 409 `wait_closed`.
- A new card that races a cancellation can get 202 with a `pending` order, although the card is never tried.
- On c089c999, a node logged twice that a backup's second copy "was missing or damaged", each time within a second of a split and on a sound store. It was not traced.

## Each promise

These are the runs after the last fix. 76766fef differs from 87c1f0b1, in its Java, only in `verify`.

| Build | Scenario and seed | Requests | Orders | Provider calls | Faults of nodes | Result |
|---|---|---|---|---|---|---|
| 87c1f0b1 | `machines` 201 | 216,767 | 20,775 | 120,667 | 11 | **Broke D8, D26** |
| 87c1f0b1 | `market-copies` 201 | 148,814 | 9,557 | 60,531 | 5 | Held |
| 87c1f0b1 | `market-backups` 201 | 257,549 | 18,398 | 108,828 | 6 | **Broke D19, D28** |
| 87c1f0b1 | `rush` 201 | 152,474 | 128,679 | 528,460 | 2 | Held |
| 76766fef | `market-backups` 202 | 247,890 | 18,766 | 109,761 | 6 | Held |
| 76766fef | `machines` 202 | 193,143 | 18,448 | 106,738 | 11 | Held |
| | All | 1,216,637 | 214,623 | 1,034,985 | 41 | |

The evidence is the number of times that a rule was applied. One answer can count under several rules.

| Promise | Source | Rows | Evidence | Verdict |
|---|---|---|---|---|
| An accepted order survives the loss of a node, and is never lost | The brief | P1, P2 | 1,148,300 | Held |
| Nothing is charged, reserved or shipped twice | The brief | P3, P4, P5, D4 | 2,063,508 | Held |
| Status only moves forward, also through a restore | The brief | P6, D2 | 3,066,160 | Held |
| The owner, and nobody else, sees an order at once | The brief | P7 | 1,437,110 | Held |
| A stuck order is uncharged | The brief | P12 | 5,070 | Held |
| Status is honest | The brief | P15 | 2,536,982 | Held |
| Every order becomes final. Replays and cancellations take effect, and a restore charges nobody unasked | The brief, `guarantees` | P13, P14 | 500,476 | Held |
| One key makes one order, and nothing else makes one | `guarantees` | P17, P18 | 1,236,899 | Held |
| An order is all or nothing, and a cancelled one is never charged | `guarantees` | P16 | 214,623 | Held |
| Providers are sent what was ordered, in a safe sequence, and no goods leave unpaid | `guarantees` | P19, D16 | 2,077,488 | Held |
| Stock is neither oversold nor leaked | `guarantees` | P20 | 23,996 | Held |
| A refused or unexecuted try never takes effect, however late it comes | `api` | D29 | 54,145 | Held |
| Every answer is a documented one | `api` | D33 | 1,643,311 | Held |
| An export has each order once | `guarantees` | D18 | 306 | Held |
| An order leaves a wait only by a pass, a timeout or its end, and long waits renew their holds | `waits` | D23 | 99,359 | Held |
| A wait shows its true state, and an answered pass stands | `waits` | D26 | 862,816 | **Broken** in two orders: [a refused pass took effect](#a-refused-pass-took-effect) |
| Only the provider's word ends a challenge | `checkout` | D24 | 12,684 | Held |
| Each further card is tried once, within the tries, and never beside a hold | `checkout` | D27 | 67,626 | Held |
| An order is booked and charged as it was amended | `amendments` | D25 | 38,957 | Held |
| One key makes one refund, which is paid once, within the total, and outlasts a restore | `guarantees` | D19 | 375,118 | One was flagged: false alarm 10 |
| One key adds one shipment, which outlasts a restore | `guarantees` | D20 | 331,968 | Held |
| No unit is refunded twice or shipped twice | `returns` | D28 | 376,432 | One was flagged: the same refund |
| No customer passes a claim's limit, and none is refused below it | `claims` | D22 | 47,805 | Held |
| After an erasure no answer shows the data, also after a restore | `erasure` | D21 | 11,714 | Held |
| The webhook gets every event, signed, in order and with no secret | `webhooks` | D30 | 197,329 | Held |
| Scopes bind the staff, refunds name their authors, and a removed key stays removed | `staff` | D31 | 37,776 | Held |
| No token or secret reaches a log | `security` | D6 | 180 | Held |
| A restored shard stays closed until `recover` | `restore` | D17 | 59,927 | Held |
| Nodes become ready after each fault | `cluster` | D1 | 53 | Held |
| Repairs end with three copies on three machines, spread evenly | `guarantees` | D8 | 46 | **Broken** twice: the copies were right, but leads stayed uneven for over 10 s. That is [a known issue](../docs/known-issues.md#delays) |
| A stand-in lets a shard reopen beside a dead machine | `cluster` | D32 | 20 | Held |

### `not_executed` under overload

The rig's client can't make a node answer `overloaded`, so this was checked apart, once, on 9ae7a8e7. Three nodes had two cores, `larkspur load` offered 15,000 plain orders a second for 40 s, and one node was frozen for 3 s.
Meanwhile 20,000 other orders got one try each. Their customers' lists were read afterwards.

| Answer | Tries | Orders |
|---|---|---|
| 202 | 15,495 | 15,495 |
| 503 `overloaded` with `not_executed` | 3,801 | 0 |
| 503 `overloaded` without it | 21 | 0 |
| None | 683 | 419 |

## What was not checked

These promises have no judge in the runs above. Where a row is named, another scenario of the outside check has one.

| Promise | Its judge elsewhere |
|---|---|
| The backlog limit, the attempt and the retry budget in an outage | P8 to P11 and D7. `outage` held once here, on ab2b3b1c |
| No stampede, and a bad order holds up no other | P21, P22 |
| A failed node delays for under 2 s, and planned changes fail no order twice | P23, D10 to D13 |
| A replica that may have forgotten data says whom it waits for. Two processes as one node | D9, D15 |
| Old folders that are not marked close by themselves | D17 in `rollback` |
| Joins, drains and zones | D8 in `elastic` and `zones` |
| The feed to Kafka | D14 |
| An order survives a loss of power. SIGKILL leaves the page cache | None in the outside check |
| 25,000 orders a second. These runs had 60 visits a second, and up to about 1,900 orders a second in `rush` | None on one machine |
| Erased data leaves the files. Records against duplicates are bounded, and keys expire | None |
| Dismissals, and a confirmed order's replay with a new card | None |
| A second copy that starts beside the running cluster | None |
| Replaced API keys and webhook secrets. Only a key of the staff was replaced | None |
| The list of waits, `waiting-limit`, the export of a day's changes, and claims that expire | None |
| An order with several amendments, or with an amendment among several waits | None |
| Upgrades, TLS, buckets, full disks, stepped clocks, the Stripe adapter, the Java client and the console | None |

The machines were pretended, and shared a kernel and a disk. A seed fixes the faults and the shoppers, but not their timing, so a run does not repeat exactly.

## Every run

Two runs at a time, and briefly three, shared five cores of a busy machine. The last guard was on until the runs on 7a802ac7.

| Build | Scenario and seed | Result |
|---|---|---|
| c089c999 | `machines` 1 | **Stopped early.** The script did not repeat a change of settings after `change_unrecorded`. False alarms 1 to 4 |
| c089c999 | `market-copies` 1 | False alarms 1 to 7. It held when it was judged again |
| c089c999 | `machines` 2 | False alarm 8. It held when it was judged again |
| c089c999 | `market-backups` 1 | **Did not finish** in the 480 s after which a trial counts as hung, and was not judged. Recovery waits out the providers' hangs. The market now has 720 s |
| c089c999 | `market-backups` 2 | Did not start, since the rig was in the middle of a merge |
| c089c999 | `machines` 3 | Held |
| 68827e40 | `market-copies` 2 | Held |
| 68827e40 | `market-backups` 2 | **Broke D30:** [a final status changed](#a-restore-changed-a-final-status) |
| 68827e40 | `machines` 4 | **Broke D23**, for want of evidence. The ledger has 73 charged orders whose holds were renewed, but a bulk replay could explain each. The scenario now has no meddling operator |
| 7a802ac7 | `machines` 5, `market-copies` 3 | Held |
| 11cc2ee0 | `market-backups` 3 | Held |
| 7a802ac7 to caba8b5b | Six [tries at an overload](#tries-at-an-overload), seeds 1 to 6 | Five held. **Seed 2 did not finish** |
| caba8b5b | `machines` 101 | Held |
| 9ae7a8e7 | `market-copies` 101 | Held |
| 9ae7a8e7 | `market-backups` 101 | False alarm 9. It held when it was judged again |
| 85c67a35 | `market-copies` 102, `market-backups` 102 | Held |
| 85c67a35 | `machines` 102 | **Broke P19:** [an early amendment](#an-early-amendment-was-ignored) |
| ab2b3b1c | `market-copies` 103, `rush` 103, and the older `waits` 103 and `outage` 103 | Held |
| 87c1f0b1, 76766fef | Seeds 201 and 202 | [Above](#each-promise) |

### False alarms

Each was a rule that said more than the manual. The rule was changed, and for 1 to 9 a record that had raised it was judged again.

| | The rule | What it is now |
|---|---|---|
| 1 | A card that got 202 has been tried | Not if a cancellation was under way |
| 2 | A late try gets `stale_token` | It may get `limit_reached` again. It must make no order |
| 3 | D5, that `unavailable` and `stale_token` have a cause, knows nothing of passes and cards | The market leaves it out. Its other half, that every answer is a documented one, is now D33, and is judged |
| 4 | A run with waits must renew a hold | Only if a hold came near its end during the run |
| 5 | A declined card is never tried again | A replay may try it, since the decline may never have been heard |
| 6 | A closed shard answers only 403 or 503 | A removed key gets 401 |
| 7 | The passes in the feed are those that the order shows | An order that came back without its basket shows none |
| 8 | Every hold is for the total that the order was placed with | A hold that replaces another after an amendment must be for the new total |
| 9 | The same, of a first hold and a reservation | They may be as amended, if the amendment was asked for earlier and the order ends amended |
| 10 | A refund that any answer showed must outlast a restore | Not while the order lists it in `pending_changes`. This one had got only 503, and its note hung. The record lacks that field, so it could not be judged again. This change came after the freeze, so it is only in `experiments/finds/promises/pending-refund.patch`, with which the runs of seed 202 were made |

### Tries at an overload

| Seed | How | `overloaded` answers |
|---|---|---|
| 1 | Nodes with `-Xint`, at 300 orders a second | 20 |
| 2 | The same on one core, which another run also used | None. Shards lost their leaders and accepted almost nothing for seven minutes, until the trial counted as hung. That is far outside the assumption of spare CPU |
| 3 | The same on three cores, two and one | None |
| 4 | `-Xint`, and a crowd of 750 | None, with answers after 2 to 3 s |
| 5, 6 | Compiled nodes and a crowd of 300 or 800, with one node or all starved | None |

Slowing the nodes was the wrong guess. A node always takes 300 orders a second, so one that is slower than that never sheds, and one that is faster keeps up with this client. The last try stayed as `rush`, since its single tries test `not_executed` beside `unavailable`.
