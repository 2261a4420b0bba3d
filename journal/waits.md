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

## Many waiting orders

A waiting order has left its slot. It is counted apart from the backlog, and for each bucket, so that a split divides the count without reading an order. Its timeout is one row in the timer, on the store's elapsed time.
Time of day would keep `until` exact through an outage of the cluster, but one clock that is an hour ahead would cancel orders early.

### A million timeouts in one second

A fixed bound of 1,000 timeouts a second for each shard filled a node that leads several, and broke the limits of a sale beside them. They now take only the node's spare time.

## What the seeds found

| Found | Cause |
|---|---|
| A free order passed a wait before payment that nobody had passed | Recovery took every free order past payment, which leaves no record of it. P32 caught it in four of 460 seeds |
| Timeouts never fired in a shard whose share of the limit was lent out | They take only half of the allowance, which was 0. An idle shard now takes one at a time |
| The judge waited for timeouts a week ahead | A split leaves each half the other's rows until they are due. The judge now looks only at a shard's own |

## What is left

- The disk that a waiting order takes, and a burst of millions of timeouts, have not been measured. The default of `waiting-limit` rests on an estimate of a kilobyte.
- The outside check has waits only in its scenario `waits`, with no restore and no renewal.
