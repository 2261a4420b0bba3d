# Parking every unfinished order after a restore

## The problem

Payment was down until an order read `stuck` with `hold: none`. The cluster was then restored to a time when the order was pending, and recovery charged it with no replay. A model tester showed that on real processes in two of two runs.
The same cause let `step`, `attempt` and `replays` fall, let a lost replay's new card give way to the old one, and made the feed tell of replays that recovery had only inferred.

[An earlier entry](what-no-provider-witnesses.md) had proved that the backup and the providers' calls can't tell an order that only waited from one that got stuck. It kept the first finishing by itself, because fourteen tests demanded that. That was a choice, and the wrong one: one of the two answers takes money.

## Options

| Option | Verdict |
|---|---|
| Show `stuck` only once the backup has it | It needs `backup-wait`, which is off by default, and does nothing for `--before` or copied folders |
| Park only orders that are older than the retry budget | Poison, an expired hold and a refusal with status 400 park an order at once |
| **Park every open order** | Chosen. It costs one bulk replay, which `recover` offers |
| Let confirmed orders be captured, as before | A capture that is refused with 400 leaves no trace, and reads `failed`. A booking in doubt reads `stuck`, and recovery must confirm it, since another history may have. Both would be charged unasked |
| Show a parked capture as `charge: failed` | It needs no new state, but the feed would tell of a failed payment for every order in flight, and a shop would write to those customers |
| **Leave it `charging`, with a dead letter and the reason `restored`** | Chosen. It takes a replay, a new card or a dismissal, so a storefront's repeat of a lost replay works |

A capture with any sign of an earlier failure reads `failed` and stays out of the bulk replay, since an operator may have answered that failure with a card that is now lost. That one rule replaced four that reasoned about how many holds a replay had left.
A lost replay that left no sign at all is still indistinguishable. The old card is then charged only if the operator replays the order before the storefront repeats its request.

The step is the furthest for which the providers show an effect, even one that was undone, since its answer may have come.

## Counts

| Option | Verdict |
|---|---|
| Jump `replays` by a million, as versions do | No type changes, but the number would be false |
| A new stored flag | An order has three hand-written encodings |
| Derive the flag from the version's timeline | It needs no format, but would hand `null` to 0.5.0's Java client before the operator has raised the version |
| **A history entry `restored`, and `null`** | Chosen. `recorded_replays` keeps the known part, so that `verify` can still hold each second hold against a replay |

## Cluster version 5

Release 0.5.0 can't read a new reason. We thought of making `recover` raise the version, but the raise needs upgraded adapters, which is a bad thing to demand in a disaster. So at version 5 the same parking gives the reason `delayed`, which no other dead letter has.
There the counts can still fall, and an order whose key a provider won't close answers 503 until it does, because a step of 0.5.0 would park the call without that key.

## The feed

Recovery infers no replay, and sends `order.stuck` for every open order. A new event `order.recovered` was the other option, but consumers are told to ignore types that they don't know, so it would have corrected none of them.
No `order.stuck` is now told twice under one id, so the code that named events after their replay is gone.

## Wrong guesses

- Our first version gave the reason `restored` to every order whose step rose. But a stuck order also rises if its call in doubt had executed, and two tests caught the bulk replay charging an order that an operator had left stuck.
- It told an upgrade from 0.3.0 by the flag that is set while that runs. An order whose look-up failed until after that was parked. The timeline tells it now.
- By reading: an order whose stock check has been dropped waits for a timer, and no call or event names it. Recovery now takes those too. No test shows that moment.

## Cost

An ordinary order pays nothing, but for a scan of its few history entries on each read. A recovery writes one dead letter for each unfinished order, and one event if the feed is on. That includes a recovery for lost fences, which loses nothing but can't be sure of that.
`verify` has lost two allowances, for a status that goes back and for an early `stuck`. It and the outside check have gained a rule against a charge with no replay, and the simulation now holds each forgotten answer against all later ones.
