# A refund was paid twice if Stripe held its request up

K16, found by a model that read the adapter, and shown against the fake of Stripe.

**How it showed.** A refund's request got no answer. A look-up sent it again under the same key, and Stripe paid that one. When Stripe had forgotten the key, the first request executed. A refund of 300 paid 600.

**Cause.** A second request followed one that could still execute. [No sender can have both](../refund-after-a-freeze.md#what-no-design-removes): a lost request that is sent again, and a held one that is paid once. The adapter had chosen the first.

**Fix.** It now chooses the second. Before it writes the request's body, a process commits a claim, which only one can get. It gives the claim back only if Stripe turns the request away with 401, 403, 404, 409 or 429.
The claim comes after the connection and a successful read, so an outage uses none up. A refund of more than half the charge needs no claim, since Stripe refuses to refund more than was charged. So whole refunds are sent again as before.

| Other option | Why not |
|---|---|
| Keep the key alive, by a harmless request under it each day | Stripe prunes a key at a time of its own, and the held request can land before the next |
| Send again only within the first hour | The request must then be held for 23 hours, but it still pays twice |
| Treat the state `sent` as the claim | It is committed before the connection is made. Each outage would leave its refunds to an operator |

**What the tests found.** A 401 to a refund made the adapter answer 500. The JDK drops that answer's body in streaming mode, and Stripe's library threw on the empty text.
By the code, a 400 to a repeat also read as `not_refunded` although the first request might just have paid. The refunds are now listed first.

**Tests.** `StripeAdapterTest.aRefundThatStripeHoldsUpIsSentAgainOnlyIfTheChargeCannotPayItTwice`, `aRefundThatRelease040LeftInDoubtIsNotSentAgain` and `aSmallRefundThatStripeTurnedAwayIsSentAgain`. On real processes, `experiments/finds/money/refunds.py late` (at commit 185d7e7a).

**Cost.** One more commit for a small refund. If its request is truly lost, gets a 5xx and never executes, or its process dies just after the claim, the refund reads `pending` and is parked for an operator. That is far likelier than the double payment was,
but it is told, and it moves no money. `aRefundIsPaidOnceIfStripeExecutesItsFirstRequestADayLate` demands both halves, so it stays an expected failure, now for the other half.
An adapter of 0.4.0 on the same database takes no claim, and a restored database has lost its later claims. Both fall back on Stripe's key.

## Claims that nothing could execute under

A model tester's `money-fixes/small_refunds.py` left 82 of 723 refunds to an operator after five seconds of 503s, and 7 of 692 when commits lost their answers.

- **A 503 gave the claim back, and that was undone.** The guess was that it means "not served", as a 429 does. [Stripe's page on errors](https://docs.stripe.com/error-low-level) promises no such thing, and
  [a gateway can answer 503](https://github.com/istio/istio/issues/13205) when its connection to the server breaks. The nodes don't believe a bare 503 either.
  A second model tester's `holds-and-claims/refund_behind_503.py` held such a request past its key's life, and a refund of 500 paid 1,000. So every 5xx keeps the claim, and those 82 refunds would again wait for an operator.
- **A claim has an owner.** A process whose commit failed knows that it sent nothing, and remembers that owner. Its next try takes the row over in one statement. Deleting the row first would miss a commit that is still on its way.

**Tests.** `aSmallRefundThatStripeTurnedAwayIsSentAgain`, `aSmallRefundThatMayStillExecuteIsNotSentAgain` and `aSmallRefundIsPaidThoughTheCommitOfItsClaimSeemedToFail`.
In one run of the script each, none of 866 and none of 788 refunds needed an operator, and none was paid twice. The run with 503s was of the rule that has been undone.

**A request with no answer stays as it was.** The proof above holds for any wait before the repeat, since the first request can be held for longer. A refund names nothing that the adapter could revoke, and Stripe's keys of 30 days belong to its second API, while refunds are in the first.
The expected failure and `aRefundThatStripeHoldsUpIsSentAgainOnlyIfTheChargeCannotPayItTwice` demand opposite answers to the same history.
