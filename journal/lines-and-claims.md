# Lines, claims, and what they share

## One durable timer

Four tables were ordered by time, each with its own scan. `Timer` now serves the steps' two, the waits and the claims, with no change of any stored row.
A split reads none of its rows: both halves keep them all, and each drops the other's as they come due. Dividing by subject would have needed a second index for ten million waiting orders.
The stock checks kept their table, since it is looked up by order and is ordered by acceptance and not by a due time. The inbox kept its own, whose keys are random.

## One class for each kind of request

`Intake`, `Recalled` and `KeyedTry` each listed the kinds that change an order. A kind is now one class in `intake/requests`. That took 137 lines out of those three and added 313, so the source did not get shorter.

## Notes

The review wanted one list of pending changes, one pair of events and one codec. That was not done. At cluster version 5 a step of 0.5.0 must still get its three kinds of events, and adapters keep the old spellings for good, so every old path would have stayed beside the new one.
What new facts need is there: passes, and the lines and times of refunds and shipments, ride in the memo. `NoteSpellingTest` freezes the keys and the memos. The events can become one pair once version 5 is dropped.

A refund's reason and metadata may be personal, and no erasure reaches a memo. So they stay on the nodes, and a restore can lose them.

## Claims

| Option | Verdict |
|---|---|
| Count the customer's orders at each placement | It needs no row, but the orders may be archived, and one customer may have a million |
| A counter for each customer and name | A rejection must subtract exactly once, also when a recovery repeats or reopens it |
| **A row with an entry for each order** | Built. Taking and giving back can both be repeated. The limit of 1,000 bounds the row |

A refusal goes through [the fence](refusals-that-stand.md), since a cancellation can free the units while an old try still lies in a proxy.

A claim whose `until` has passed is accepted and counts nothing. Refusing it would give a 400 to the repeat of an accepted order.

A restore at first lost the claims of the orders that it lost, since we did not want to send every claim to the payment provider in the first call's memo. But of the lost orders only a booked one stands, so the claims now ride in the booking's memo, which is written from the basket and stored nowhere on the nodes.
A name is free text and no erasure reaches a memo, so both the memo and the count's row go by its digest. An order that only the archive brings back has its claims in its basket.

## Short lines

The order keeps the warehouse's text in the field of the decline code, since no order has both. So no encoding changed.

## A restored wish kept its own amount

Refunds now have a reason, metadata and times that no call spells, so a verdict updates the stored refund in place of replacing it. The first version kept the stored amount too.
In seed 9730232 a wish for the rest, 8,503, lay uncommitted on a disk that was copied. The cluster then paid another refund, and the same key's repeat, which was now for 7,312. A restore brought the first wish back, and it read as refunded with 8,503.
Nothing was paid twice, but the order showed a wrong amount. A call's amount now always counts.
