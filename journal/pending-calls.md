# A call that the provider is still working on

## The problem

Stripe keeps a refund `pending` for days while a shop's balance is low. The adapter could only answer 409, which means that an operator may have to look. After five minutes the refund was parked and paged somebody.
When Stripe then paid or failed it, the order went on reading `pending` until a replay, and nothing said when to replay. A `processing` intent got 503, and so read as an outage.

## Options

| Option | Verdict |
|---|---|
| Answer 503, which is never parked | It counts as a failure at the gate and in the health report. It asks once a minute, so 10,000 pending refunds would be 167 look-ups a second, against Stripe's limit of 100 |
| A verdict `pending`, and the outcome in the list of returned refunds | Its requests don't grow with the refunds. But the order would be open with no call and no dead letter, and splits find open orders by those. It needs a new stored field, and nodes of 0.5.0 would read each listed success as a failure |
| The same verdict, and a new key for each question | Each key stays in the order's look-up, whose size is limited |
| Replay parked refunds on a timer | They would still page |
| **Answer 202, and keep the call in doubt** | Chosen. It is an ordinary waiting call to splits, restores and new leaders. No stored format changes, and nodes of 0.5.0 take a 202 for a call in doubt, which they never park |

Only the last was built.

## The rule

A node asks again after a quarter of the time that the call has taken, from 2 s up to an hour for a refund and a minute for anything else. By arithmetic that is about 50 look-ups in a refund's first four hours, and then 24 a day.
So 10,000 old refunds cost three look-ups a second. The outcome shows at most a quarter late.

The gate counts a 202 as an answer. The first plan was to count it as a mere look-up, but a circuit that an outage had shut would then never have opened while all refunds were pending.

A pending authorization reports no failure, so its order reads `delayed`. It is parked with `processing_error` at the end of its retry budget, and its void goes on by itself. A replay doesn't wait for a pending void, since that may take days.

A recovery asks for an open refund again under a new key. If that key were freed each time, or closed, the order's look-up would grow with each question. So the adapter keeps it in doubt, with a plan that sends nothing.

## Tests and cost

`PendingCallTest` runs a refund, an authorization and a void in the simulation, and `StripeAdapterTest.aPendingRefundHasNoVerdictUntilItEnds` the adapter's side.
On real processes, two refunds that stayed pending for seven minutes read `refunded` and `failed` within three minutes of their end, with no operator.

An ordinary order pays nothing. Each question adds a row to the adapter's table of calls. An erasure still gets 409 while a refund is pending. The simulators never answer 202, so no seed has one.
