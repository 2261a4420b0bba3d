# The reference adapter

No real provider has the API that nodes call, and the manual's design for Stripe had never been run. Building it changed that design in four places. It has still met only a fake of Stripe,
which was written from the same documentation as the adapter, so a misreading would be in both.

## The seam

| Option | Trouble |
|---|---|
| A method for each operation, with access to the tables | Each provider would repeat the order of commits and calls, which is the part that goes wrong |
| Pass the key on as the provider's idempotency key | Stripe may forget it after 24 hours, and repeats a saved 500 |
| Four steps: prepare, execute, settle, call off (chosen) | The provider needs a first step with no effect, or an effect that can't happen twice |

A key goes from *open* to *sent* to *decided*. A look-up takes it to *settling*, and then to *decided*, or through *closing* to *closed*. Each move is a compare-and-set, so there is no
lease, no recovery at start-up, and no connection held during a provider's request. A call costs four commits. Two could be merged, but Stripe allows 25 orders a second.
A warehouse of about 80 lines passes `check-provider` on the same tables.

The adapter uses the nodes' HTTP server, which already has HTTP/2 and their certificates. It has a class path of its own, `lib/adapter`, which adds 31 MB to a build.

## Where the manual's design was changed

- **A capture in doubt is finished, not closed.** The manual closed its key and called a late capture harmless. But the order could then read as uncharged while the card was charged.
  Stripe captures an intent once, so the look-up sends the capture again. "A closed key never executes" now has no exception, and `check-provider` can demand it.
- **That needed the state *settling*.** A call that gets 429 frees its key and says `not_executed`. If a look-up has meanwhile finished the work and lost its answer, that is false.
  So a look-up first takes the key from the call. `aThrottledRefundDoesNotDenyWhatALookUpHasPaidMeanwhile` fails without it.
- **A declined intent is not cancelled.** The card is named when the intent is created, and a decline removes it, so no copy of the confirmation can succeed. That saves a request and a way to fail.
- **A refund's list is read while preparing.** If it were read after the commit, every refund that arrived during an outage would be in doubt, and after 23 hours could never be sent.

A refund that is `pending` at Stripe has no verdict, since `refunded` is final and Stripe may still fail it. The price is a dead letter if it stays so for five minutes.

## The nodes' key

A bearer token for each provider won over client certificates and signed requests, since every proxy and framework can check one, and TLS already protects it. It is each node's own
option and no setting of the cluster, which would put it into the directory's log and the backups. A 401 on a look-up used to park the order after five minutes, as any 4xx does. It is now an outage.

## What was run

`StripeAdapterIT` kills the adapter while Stripe has its create, confirm, capture, cancel and refund, then restores the nodes from an old copy and recovers them. One longer run had three nodes,
two adapters behind nginx, and 1,500 orders in two minutes. An adapter was killed 15 times, and the fake lost, delayed or failed requests throughout, for 703 logged warnings.
It ended with 906 orders charged, 688 refunds, 362 cancellations and 232 rejections. Within 32 s of the last fault each order's hold, charge and refunds at the fake were what the cluster said.

A process that froze for over a day could at first [repeat a refund](refund-after-a-freeze.md). Not solved: no tool rebuilds the tables from Stripe's records,
and notes could not be rebuilt from them. Nothing deletes old rows.
