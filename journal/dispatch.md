# Goods leave only on a dispatch

## The problem

Release 0.5.0 shipped with the booking and captured afterwards. Three scripts showed goods that left and were never paid for:

- The hold was cancelled at the provider between the booking and the capture. That needs no fault at all.
- Payment refused captures until the hold had expired, and the card was then declined.
- A warehouse booked after `Execute-Before`, and its answer was lost.

[An earlier entry](bugs/bug-06-shipped-unpaid.md) argued that this can't be fixed, since a stuck order must be uncharged and so the capture must come last. The argument takes the booking for the point of no return, and it need not be one.

## The options

| Option | What became of it |
|---|---|
| Capture before the booking | A stuck order would be charged, which the guarantees forbid |
| Unbook after a failed capture | It takes a final status back, and the parcel may have gone |
| Offer a dispatch with the header `Offers: dispatch` | Built first. It closes nothing for a warehouse that ignores the header, and every adapter of 0.5.0 does |
| Require the dispatch, and ask each adapter what it can do | Built. By itself it leaves a window: an adapter that goes back to an earlier release ships at once until a node asks again |
| Send bookings to `/v2/book` | It closes that window, but an old adapter's 404 leaves each call in doubt, and proxies and rules that match the path all change |
| **Also rename the address to `dispatch_to`** | **Chosen.** An adapter that doesn't know the dispatch has no address to ship to, whatever else it ignores. Those of 0.5.0 answer 400, so the order is stuck, uncharged and unshipped |

## Which node decides

A booking's body is written when it is sent, by the version that the node knows then. Had the stored call decided, an order that was stuck at version 5 would ship at once when it is replayed a week after the raise.
Nothing after that reads the version. The verdict says `awaits`, `ShipmentBooked` carries it, and recovery takes it from the look-up. So an order that was booked at version 5 gets no dispatch.

**A wrong guess:** that a new cluster is at version 6 from its first order. A node took an unknown version for the oldest that it speaks, and booked with `ship_to` in the moment before the directory had a leader.
A new rule of the simulation's judge found that in at least five of the fixed seeds. A node now sends no booking until it has heard the version.

## The corners

| Case | Rule, and why |
|---|---|
| Status meanwhile | The order shows `awaits_dispatch`, and its version rises when that ends. `confirmed` and `charged` alone would look the same whether or not the goods can leave |
| The warehouse has no booking | The first version filed a letter and counted the dispatch as done. A bulk replay then cleared the letter, and a paid order with no goods was gone from every list. Now a replay asks again under a new key, and only a dismissal ends it. The dismissal has a note, so it outlasts a restore |
| Shipping hears of that dismissal | It must not hear it as one. To shipping a dismissal means that the booking is gone, and it would have the stock released |
| A dismissed capture | No dispatch, and the order goes on showing `awaits_dispatch`. A dispatch would ship unpaid goods on one command. An automatic unbooking would be wrong for a customer who has paid by other means |
| A refund or a shipment meanwhile | Both are taken, and neither ends the dispatch. A refund never stopped a delivery |
| Erasure, archiving and splits | An order that owes a dispatch is not finished, so it is neither erased nor archived, and a split carries its call |
| A second dispatch | The adapter answers `dispatched` and ships nothing. Blocking it as a duplicate would have a node retry for ever, once a restored adapter has found the first at its provider |

## A warehouse that can't hold a job

The library keeps the booking's body in a table, and books at the warehouse when the dispatch comes. Keeping the backend's plan instead was simpler, but a plan that has been called off is dead, and a dispatch has to be tried again.
The backend still prepares the booking at once, so that an undeliverable address is found before the charge. An unbooking and a dispatch take the order's lock, and exactly one wins.

## What it costs an order

One more call, which makes five, and two more events. By the code that is three more transactions, and a final order stays in its slot for one more commit and one more round trip to the warehouse. [With the other fixes](cost-of-the-fixes.md#the-dispatch-leases-and-the-health-report) that is about 5% more CPU.
The order's version rises once more. Parcels wait through an outage of payment. The time from acceptance to `confirmed` has no new step.

## A second reader's runs

A model that wrote none of this tried to break it at 9d097223. The clusters had three real nodes and took 60 orders a second. A script then matched every booking in the ledgers with its capture and its dispatches.

| What was done | What happened |
|---|---|
| The warehouse simulator of 0.5.0 was put behind an idle cluster at version 6, and a sale began | No booking executed, and `status` named the adapter after 11 s. The 772 orders that reached it within the nodes' 30 s got a 400 and were stuck. After the upgrade and a replay, each of 2,244 paid orders had one dispatch |
| The raise was asked for with that warehouse, with none, with a frozen one, and with six kinds of nonsense at `/v1/adapter` | Each was refused, with its cause |
| The version was raised under `shop`, with lost, late and failed bookings and a killed node | 806 paid or free orders had shipped with their booking and got no dispatch. 1,392 awaited one and got one. `verify` passed |
| A cluster was founded while orders arrived. Then each node was wiped in turn, and all were killed | 5,805 bookings, none with `ship_to`, each dispatched once after its capture |
| `dispatch` was refused through `after-sales` with an archive, a split, the kill of all nodes and a restore. Then half of its answers were lost | Each of 1,983 confirmed orders had exactly one dispatch. `verify` passed |
| Four charged orders were unbooked by hand, replayed in bulk, and two were dismissed. The backup went back to before the second dismissal | The letters came back after the replay. Both dismissals outlasted the restore, and the other two letters stayed |
| 1,200 orders went through a library adapter with kept jobs, while 1,952 of its database's sessions were ended. Half raced an `unbook` against the `dispatch` | No order shipped twice. **But 41 of 600 undos answered `nothing` for goods that had left** |

The last is fixed. A dispatch deletes the job before its verdict is stored, and an undo that came between the two took the missing job for a cancelled one. It now looks for a dispatch after it has missed the job, and waits for that one's end.
The same run then gave no such answer. Nodes never unbook a charged order, so only an operator's own request could have met this. The adapter's process was not killed, and ended sessions stood in for that.

Two things concern only the simulator of 0.5.0. It can't open a ledger in which a dispatch has executed. And it records no address for a booking that it turns down, so `verify` reported those 772 under P19 and nothing else.

## What is left

A warehouse can ship although its adapter says that it waits. Its answers are then the same as those of one that does wait, so no node can tell. `HoldExpiryTest` shows the result.
