# Payments that need the shopper

## The problem

A model tester's card that needed 3-D Secure was rejected, a guest's card was refused, and a declined card took a new order. An adapter could only fake an outage to say "not yet".

## How an adapter says "not yet"

| Option | Verdict |
|---|---|
| Answer 202, as for [a pending refund](pending-calls.md) | It needs no new operation. But the call stays in the queue, where it counts toward the backlog, holds up splits and spends its budget, and a wake would have to reach into the dispatcher |
| Repeat the authorization, and let its verdict change | It needs no new operation either. But a verdict is final everywhere else, a generic idempotency layer would replay the first for ever, and the token would be sent each time |
| **The verdict `action_required`, and a read-only `resume`** | Built. No other was |

The first plan had a header that lists the verdicts which a node accepts. The body's `interactive` says the same, is stored with the call, and needs no ability: an adapter that ignores it declines the card, which is still correct.

A challenge stands until its void, even after it has failed. With Stripe the browser holds the intent's secret, and can confirm a declined intent again with another card. The void releases that hold too, and `resume` need never write.
For the same reason a restored adapter now also cancels the lost intents that were declined.

## The step needs no new phase

A challenge is a parked authorization in doubt, which every ending already voids. A decline is a parked authorization under its next key. So no stored format of the steps changed.

The void of a failed challenge is not announced. That event could cross the shopper's next card, and the order would read `hold: none` beside a live hold. Replays avoid this with their numbers, but a shopper's card is no replay.
The price is that an order reads `hold: unknown` for as long as it waits for a card.

## Who ends the wait

The first design had intake reject the order at the timeout. Two races ruled that out on paper.

1. A `resume` that is under way says `authorized`, and stock goes on for an order that has been rejected.
2. The step ignores that answer, but the provider's records show it. A recovery then brings back as stuck an order that had read rejected.

So intake asks one question at a time, and the timeout only asks the last. The order is rejected if that answer is still `action_required`. The providers' records then always show whether the order went on, and no note is needed.
The price is that a challenge outlasts its timeout while payment is down.

A recovery at first rejected every order whose last authorization did not hold, which was [a bug](bugs/bug-restore-invents-a-decline.md). The last question's key now says that it is the last.
Its first version never looked at such an order unless a call was newer than the copy, so a wait that had timed out was open again. A small table now lists the orders that wait for a shopper.
A look-up doesn't say which authorization a `resume` was of, so the resume's key spells that.

## Another card

No note can hold a token. So the request is answered only once the card's authorization has an outcome, as an operator's replay with a new card is.
A copy from before the new card still has the old token, and a renewal would have charged the card that the shopper replaced. The new card's first key therefore names it, and a recovery drops any other token.

## How it was checked

- 310 seeds with challenges and other cards passed, 265 of them with waits too.
- `StripeAdapterIT` takes six guests through a failed challenge, a payment that is processing, a cancellation, a restart of everything and a restore, on real processes beside the fake.
- `chaos --workload checkout --rate 60 --seed 1`, with five faults on three cores, held for 2,287 challenged orders of 7,645. Accepts stalled for 37 s after all nodes were killed, on cores that the nodes shared with the load and an idle second cluster.
- One run of the outside scenario `waits` held, D24 included.
- What an order without `payment` pays for this was not measured. By reading, it is a test of an absent field at each change.

## Not built

- The outside check has challenges only in its scenario `waits`. For the other scenarios its judge must learn that such an order is neither moving nor stuck during an outage.
- A renewal opens no wait, since no shopper is there. The contract left that open.
- Bank transfers, which move money without a hold.
- `check-provider` can't pass a challenge, so it checks only an open and a voided one. The Stripe adapter has met only the fake.
