# A last guard at the adapter

## The problem

Three faults end alike: the nodes have forgotten a charge, and ask for another under a new call's key. They were resumed from snapshots of their memory (K1), or dropped a client's key after its window (K7),
or were recovered with `--forget-lost-orders`. Fences see none of these. [An earlier entry](unseen-rollbacks.md) looked for a rule about the order of calls. The adapter also knows each call's order and `client_key_digest`,
and a rule about those needs no order.

## The options

| Option | What became of it |
|---|---|
| A chain of positions | It refuses 35% of calls at a delay of 10 ms, and does nothing for a dropped key |
| A new fence every few seconds | Not modelled. It leaves a rollback of seconds unseen, and does nothing for the other two |
| One hold an order, for good | It refuses a renewed hold (`NO_RELEASE`) |
| A key belongs for good to the first order that got a hold | Recovery can cancel that order and keep another of the same key, which could then never pay (`FIRST_ORDER_FOR_GOOD`) |
| A unique index | Old rows can already have two holds for one key, so the index can't be made (`UNIQUE_INDEX`) |
| A table of claims that begins empty | Every key from before the upgrade is charged twice (`NO_OLD_ROWS`) |
| Refuse the second capture | Not modelled. The goods are booked by then, and would ship unpaid |
| A new verdict, `duplicate` | Not modelled. A node of 0.4.0 can't read it, in an answer or in any later look-up of that order |
| **Block a call while an effect of its order or key stands, by a query of the rows that are there** | Chosen |

## The design

### The adapter

An `authorize`, `reserve` or `book` *stands* from the commit before it is passed on, until its key is closed or freed, its verdict is a refusal, or an undo of it has answered anything but `already_captured`.
So a call in doubt stands, a captured hold stands for good, and a hold that has lapsed stands until it is voided. Nodes void a hold before they renew it, also a lapsed one (`Replaying.renew`).

In the transaction that lets such a call be passed on, which in `KeyProtocol` is the move from *open* to *sent*:

1. Lock the order, and then the digest if the call has one. Advisory locks of the transaction will do, in a space apart from the callers'.
2. In a later statement, look for a standing call of the same operation under another key, with the same `order`, or the same `customer` and `client_key_digest`. Prefer one of the same order.
3. If there is one, close this call's key, and answer 200:

```json
{"result": "blocked", "duplicate_of": {"order": "ord_…", "caller": "…", "position": "…"}}
```

`caller` and `position` are those of the standing call's first row, and are left out if it had none. A repeat or a look-up says only that the key is closed. The node then tries its next key, and is told again.
Captures and undos are never judged: a hold is captured once, and only one hold stands. Rows of standing calls must be kept for good, and look-ups must go on listing them, also once `/v1/calls` answers 410.

The reference adapter needs an index on `calls (client_key_digest)`, made `CONCURRENTLY`. It does not store an undo's `of`, so it needs that column too. For older rows, take an undo without a `reason` to have ended
the calls of its order that have a lower `version`.

### The nodes

Send the digest with every `reserve`, where today only a free order's has it. Otherwise a key ships twice if its first order was confirmed and its charge then given up (`NO_KEY_AT_WAREHOUSE`). Send `amount` and `currency` beside it, since
`ListedOrders` takes an order's total from the first call that has a digest. Check first what takes those fields as the mark of a free order. The digest has to reach stock in an event, so this waits for cluster version 5, as does the new reason below.

A step that reads `duplicate_of` tells intake, and the first row that applies decides.

| The named order | The shard |
|---|---|
| Is this order | Closes, as for a refused fence. Recovery looks this order up, since it has a call outstanding, and adopts the effect |
| Is on the nodes, and not confirmed | Lets the call back off and try again, since that order may be about to be undone |
| Is not on the nodes, its stamp is above `KeyEpochs.droppedStamp`, and its call came from this shard or an ancestor, on the present timeline | Closes, since it has been rolled back |
| Any other | Rejects this order, with a reason that names the other, and undoes its work. A confirmed order can't be rejected, and reads `charge: failed` |

The timeline is the first part of the position. It keeps a shard from closing over an order that `--forget-lost-orders` gave up. Any client could otherwise close the shard again after each recovery, by repeating a key.

### Upgrades

A node of 0.4.0 passes over unknown fields, takes `blocked` for a failure and backs off. Its order ends stuck and uncharged. So adapters can be upgraded first, and that alone ends the second charge. An adapter of 0.4.0 never sends the field, and works as before.
`check-provider` should try a second hold by order and by digest, two at once, and one after a void, and tell an adapter that lacks the guard so without failing it. Both simulators need the rule.
A storefront that uses a key again on purpose after eight days will be rejected, which belongs in the changelog.

## The model

[`rollback.pml`](../tests/models/rollback.pml) has one shard, one client key, payment and the warehouse. A *fault* is a resumed snapshot or a restore, and keys can be dropped at any time. A *mishap* is a time-out, a decline, a lapse, a spent budget or a cancellation.
It asserts that:

- A key is charged once, and has one standing hold. An order has one reservation, and so has a key.
- A call is refused only while another stands, and never before something has been forgotten.
- A shard closes only if it lacks part of its history, and never twice over one call.
- An order is rejected only for one that was confirmed, or that the shard was allowed to forget.

| Orders | Keys for each call | Faults | Mishaps | Rows from before the guard | States, with no violation |
|---|---|---|---|---|---|
| 2 | 2 | 1 | 2 | No | 592,920 |
| 2 | 2 | 1 | 2 | Yes | 5,304,549 |
| 2 | 3 | 1 | 4 | No | 51,319,297, as hashes |
| 3 | 3 | 2 | 2 | No | 50,060,494, as hashes |

With no guard, each of the three faults charges twice by itself, within 636, 16,602 and 28,512 states. [The models' page](../tests/models/README.md) lists what each of the other parts prevents.
Bookings, the dismissal of an undo, splits and two clusters at one adapter are not modelled, so the rule for `book` and the test of the caller rest on argument. Nor is it shown that a call which backs off ever gets through.

## What was built differently

| The design | What was built, and why |
|---|---|
| The second order is rejected | It is cancelled, with the reason `duplicate`. A rejection that no provider has a verdict for would turn into a cancellation in a restore, and races with the call's next try. A cancellation has its note and its way of stopping the steps already. The order does not name the other. Its note's key [spells the reason](bugs/bug-dropped-key-ships-twice.md) |
| A call is matched by its own digest | Orders are matched by the digests of their calls of that operation. A renewed hold carries no digest, so the design would have missed every key that was charged on one. The first model gave a renewal its digest, and did not show this (`OWN_DIGEST`) |
| Every `reserve` has the digest | [Built later](bugs/bug-dropped-key-ships-twice.md), as designed |
| The index is made `CONCURRENTLY` | It is made in the first start's transaction. A concurrent build can't run under that start's lock, and leaves an invalid index if its process dies. The changelog has the statement for a large table |
| Recovery lists what it lacks | It lists every call of the present fence. A resumed group has written past the lost calls' positions, so a list from its last write misses them (`LIST_FROM_LAST_WRITE`). Such a recovery decides every order since the last cold start again, and is as slow as that |
| A shard closes if the other order's stamp is above the dropped one | It also stays open if the key still belongs to that order, which is then merely archived. The model has this rule, and with two orders and two faults also holds without it |

The model now follows what was built. It assumes that no refusal stays on its way for as long as an order waits for the archive. Otherwise an order is cancelled for one that has given way.

The simulators guard only what they have executed since this release. Before cluster version 5 a blocked order backs off and gets stuck, and its dead letter names the other.

## What it does not give

The model is asked for each of these, and fails.

- **A resumed node believes old verdicts** (`WANT_FRESH_VERDICTS`). It repeats a call under its old key, and is given the first verdict although the effect has since been undone. So it can confirm an order whose reservation was released.
  Snapshots of memory stay unsafe, though they no longer charge twice.
- **A call that had no digest guards only its own order,** and duplicates from before the guard are still captured (`WANT_OLD_KEYS`).
- **Of two confirmed orders with one key, only one can renew its hold** (`WANT_EVERY_RENEWAL`). The other has shipped, and reads `charge: failed`.

[Bug 15's proof](bugs/bug-15-keys-expire.md) stands: a dropped key still gets 202 and a second order. That order is cancelled and uncharged. The adapter's tables are the records that grow without bound.

## Wrong guesses

The plan was unique constraints, a key that belongs to its first order, and a choice between rejecting and closing by the dropped stamp alone. The model has a failing run for each.
Its first version also closed a shard twice over one call. That was its own mistake: a recovered order read a refusal from before the recovery, where real keys begin a new series.
