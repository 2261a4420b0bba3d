# A restore showed a decline that no card had given

## What happened

The answer to a challenged authorization was garbled, payment stayed down for the whole retry budget, and the order read `stuck`. The nodes voided the challenge when payment returned. After a restore the order read `rejected` with `payment_declined`.
The outside check showed two such orders in seed 2 of `waits`, once its excuse for restores had been narrowed. `verify` could not, since P34 skipped every order that a recovery had rejected.

## The cause

`Ledger.isRefused` took any answered call that made no effect for a refusal. That held while a call had two verdicts, and `action_required` is a third.
It was also meant: a timeout left the same records as a challenge that was still open, and a rejection that a shopper has seen must not come back as `stuck`.

## Options

| Option | Verdict |
|---|---|
| Park if the copy reads `stuck` | The order may have got stuck after the copy. And two restores from different copies would disagree about a final status |
| Park if the challenge was voided with no `resume` before it | A timeout is voided too, a wake or a poll leaves a `resume`, and an earlier recovery's rejection looks the same |
| A note at each timeout | It costs a call, and the rejection would wait for it |
| **The last question's key says that it is the last** | Built. That call is made anyway, and its answer is what rejects the order |

## Every ending that a recovery derives

| The records | Before | Now |
|---|---|---|
| `declined`, or a `resume` that was | Rejected | The same |
| A challenge that was open at its last `resume` | Rejected | The same |
| A challenge that is open, processing, or voided with no such `resume` | Rejected | Voided and parked. A lost order is cancelled, as any other |
| A decline, then another card's key with no verdict | Rejected with the earlier card's code | Parked, since the order went on |
| A check found it sold out, then an authorization | Rejected as `out_of_stock` | Parked. The order went on without that answer, and a pass may have dropped that line |
| `out_of_stock` or `undeliverable` as the last verdict | Rejected | The same, but by that word and not by the lack of another |
| A partial reservation, or a pass's note | No ending | The same |
| A capture, or a booking with all passes | Confirmed | The same |

One case is left. A wait for another card that times out leaves no trace, so a decline with nothing after it still rejects, though a try may have been left. The reason and the code are the provider's own.

## Which card

Parking these orders made it matter which card a replay uses. Recovery had dropped the token after any authorization that did not hold, unless the step's state was of the hold that stood. That lost a card which the copy had, and was the cause of seed 448009752661.

We first meant to compare the declines in the records with the cards that intake had counted. But a garbled decline is counted and never heard, and intake's copy can be older or newer than payment's.
Now the first key of a card that replaces another has a 32-bit hash of its token, and a recovery keeps only the token that the latest such key names.

In seed 448009752586 the card was given after the copy and was truly lost. The order was booked, its hold expired, and it read `charge: failed` with a dead letter, as the guarantees state. The simulation's operator knew that limit only for stuck orders.

## A wrong guess

The first fix took the last authorization in the ledger for the latest, with or without a verdict. But a look-up lists the calls without one apart, and they come last. So a try that had failed before a decline reopened the order.
Seed 10021749 showed that within twenty minutes. The keys' timelines and counts now tell which is later, and only a key that names another card counts.

## Tests

`RulingTest.nothingIsRejectedUnlessTheRecordsProveIt` has the records, and `CheckoutTest` plays them through restores.
With no excuse for restores left in D24, `tests/outside/run --only waits --seed 2` held once, for 18,824 orders. That was before the wrong guess above was mended.
