# A refund that Stripe kept refusing was never parked

**Found by** a model tester (K91).

**How it showed.** With a key that could not make refunds, one read `pending` after 450 s, with no dead letter. A lasting 502 or 503 did the same.

**Cause.** Only a 500 made the look-up answer 409. Nodes wait out any 503. Captures and voids had the same mistake.

**Fix.** If Stripe answers a read about the call and still doesn't carry it out, the look-up answers 409, unless the cause is a rate limit. On real processes the refund is now parked, and so is a capture behind a 403, which a replay then charged once.

**Tests.** `StripeAdapterTest.aCallThatStripeKeepsRefusingIsUndecidedUnlessStripeIsDown`.

**Cost.** If Stripe serves reads and fails writes for over five minutes, the calls that were in doubt need a replay. They used to go on by themselves.

## What that fix left

A later model tester showed the first three of these on real processes, and read the fourth in the code. One rule now covers them: an adapter's 409 means that the provider is up and gives this call no outcome.
Five minutes of such answers park the call, its order stays in sight, and every dead letter pages.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 100 s after Stripe's return, 10 of 10 booked orders were unpaid and nothing paged | Two kinds of letter were tickets. A call in doubt changes nothing in its order, so the console offered no replay | Every letter pages, and names its operation. The order's page reads payment's letter | `alerts-test.yml`, `console.test.js` |
| A refund that could not be listed was `pending` after 483 s, with no letter | The failed list read as an outage. Nodes counted only look-ups, and this key always closes cleanly | The adapter reads the intent, and then answers 409 with `not_executed`. Nodes count that, across keys | `StripeAdapterTest.aRefundThatCannotBeListed…`, `UnusableLookUpTest.aRefundThatItsAdapterCannotBeginIsParked` |
| After a restore, an order with a refused capture or void got 503, as did its customer's list | Recovery had to close every key but a refund's | From cluster version 5 it hands that key to payment, which closes it first. No ruling depends on its outcome | `UnclosedKeyTest.aRefusedFollowUpIsShownAndParkedAndThenMadeOnce` |
| With every fourth look-up a 429 or 503, nothing was parked in 15 minutes | Any other answer started the five minutes anew | It only takes its own wait off the count | `UnusableLookUpTest.anOccasionalOtherFailureDoesNotPutParkingOff` |

**Other options.** A parked capture could go on being tried, as a note is, and so need no replay. But a step has one letter for all that it has parked, so a late capture could not tell whether to remove it.
The adapter could commit a refund's plan without its list, and leave the key in doubt. That would start the 23 hours in which the refund may be sent, for a request that never left.

**Cost.** Poison pages too. A refund is parked if Stripe fails only its list of refunds for five minutes.

**What is left.**

- A capture in doubt can't be dismissed. A dismissal promises that the card is not charged, but the request may yet execute, and the only way to close its key at Stripe is to send it again, which any later recovery would do. The protocol has no call that takes a capture back.
- Recovery now also hands an authorization's, reservation's or booking's key to its step, if that very call is what the order does next (`aRefusedAuthorizationDoesNotHideItsOrder`, `aForwardCallThatRecoveryLeftOpenTakesEffectOnce`, and `changes-and-keys/open_forward_key.py` on real processes).
  Lost and cancelled orders, and renewals, had [a later fix](call-without-an-outcome-hides-its-order.md).
