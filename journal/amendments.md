# Amending an order, and taking what is in stock

## The problem

One sold-out line rejected a whole basket, and a shopper in a grace period could only cancel. A basket is immutable, and each step learns it once from the event that starts it.
An amendment has to reach every later call, also after a restore that has lost it, or the shopper pays for goods that they dropped.

## How the steps learn of it

None of these was built but the last, so there are no figures to compare.

| Option | Verdict |
|---|---|
| Replace the subject's body | The engine logs a body once and shares it among slots, calls and groups. A repeat of the order's key must also be compared with the original |
| A separate event, which each step stores | It can be parked or retried behind the step's start, and the step would then book the original |
| Pass the amended basket on from step to step | It adds a field to the two events that every order has, and misses a pass that comes while a step is at work |
| **Intake starts each later step, and the start carries the amended basket** | Built. A start can't be sent before its wait is passed, so no call can be for the old order |

So any wait now also holds the warehouse's later steps for a moment. That is the state of a wait that was passed early, which cancellations and recovery already knew.
An order without waits has one more reference in a call's request and in two events.

Payment keeps its authorization's request, to authorize again if the hold lapses, and it then captures what it authorized. That would have charged the original total. So the confirmation also amends the kept request.

## What a note holds

The proposal was a total and a digest, and to cancel any unbooked order whose amendment a restore had lost. The note now holds the quantities and adjustments too, so only a new address can be lost.
A digest of an address is personal data, since addresses can be guessed, and no erasure reaches a note. The note has a random name for the address instead, by which a recovery finds it in the copy.

Each amendment includes those before it, and an order has one pending at a time. Recovery takes the note with the most passes. It needs neither the basket nor the waits for that, so a booked order that the backup lacked is charged the amended total.
The price is a limit of about 1,900 bytes on quantities and adjustments.

A pass needs no idempotency key, but a second pass with other content must not get 202. So the amendment keeps a digest of each request, and the digest of its address apart, which stays on the nodes.

## The shortage is an ordinary wait

`on_shortage` adds a wait before shipping to the basket. A whole reservation passes it unseen, and a partial one lets it open. Timeouts, notes, the feed and recovery needed no case of their own.
It follows that an unanswered shortage ends `cancelled` with `wait_timed_out`, and not `rejected`.

Dropped lines stay in calls with a quantity of 0. Leaving them out would shift the numbers in a warehouse's `short`, and a recovery would have to know which amendment a reservation had seen.

## What went wrong on the way

- The Stripe adapter took any smaller capture that was wholly refunded for a capture by hand that had been taken back. An amended order's own capture looks the same. It is now marked in the intent's metadata.
- The first P35 held that a pass which only ever got a 409 had changed nothing. Five of 60 seeds showed otherwise: a pass takes effect, its order is cancelled, and the waiting request then hears `wait_closed`.
- A pass could overtake the check for sold-out items, whose end then started payment with the amended total and the original lines. Seed 394000000021 found it.
- At first the scope `pass:fraud` also let an analyst send the goods elsewhere. Staff now need `amend` too.
- A generated Java client sent `[]` for lists that were never set, and an empty `adjustments` removes the tax. The description marks both lists `x-nullable`, and an empty `quantities` is refused.

## An amendment that came early

A wait may be passed before it opens, but intake starts only the steps after it. A model tester dropped a line while payment was down. The replay then held the original total and reserved that line, which had sold out, so the order was rejected for goods that it no longer had.

| Option | Verdict |
|---|---|
| Have intake start stock too | An authorization or a reservation that is under way or parked would still be for the original |
| Allow it while an earlier wait holds the order | That wait can end before the amendment has its note |
| **Refuse new quantities and adjustments until the wait is open** | Built. No step before shipping uses the address, so a new one may still come early |

## On real processes

These ran on three cores of a busy Intel Xeon server, with three nodes at first, and with `olist` at 40 orders a second. They say nothing about speed.

| Run | Orders | Checkouts | Amendments | Refunds | `verify` |
|---|---|---|---|---|---|
| `chaos --workload olist --rate 40 --seed 1`, all 25 faults | 34,473 | 2,525 | 1,475 | 4,748 | Passes |
| Every disk is lost in mid-load, and restored from a backup with `backup-wait` | 3,279 | 236 | 174 | 435 | Passes |
| The same without `backup-wait` | 2,943, of which the restore lost 6 | 207 | 145 | 389 | Passes |

At b942eda2 two more runs passed `verify`, on two busy cores. One was the same `chaos`, with 29,854 orders, 2,142 checkouts and 1,240 amendments. In the other, every node was killed and lost its disk in mid-load, and was restored without `backup-wait`.
Of its 4,922 orders the restore lost 7, and recovery parked 45.

`ShoppersIT` takes challenges, other cards, amendments and eight tabs through two kills, a split, a restore to before the split, and an erasure.

## What is left

- If the nodes are restored and the adapter's database has also lost the pass's note, the amendment is lost like any other note.
- An amendment frees no units of a claim.
- A warehouse simulator with several regions reserves in part only in the region that keeps the counts.
