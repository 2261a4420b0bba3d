# A refund that the bank sent back still read `refunded`

K19, found by a model that read Stripe's documents.

**How it showed.** Stripe can move a refund from `succeeded` to `failed` weeks later. The order went on showing the money as refunded, and refused a new refund of it.

**Cause.** Every verdict was final, so nothing asked again.

**Fix.** The adapter reads Stripe's `refund.failed` events into a table, and lists that at `/v1/returned-refunds`. The node that leads shard 0 reads each region's list once a minute, and tells each order's shard, which takes the order back from the archive if need be.
The refund then reads `failed`, the feed says so, and the amount can be refunded again. A look-up that closes a paid refund's key also reads it anew.

The nodes store no cursor. Telling an order twice does nothing, so a node begins at the start of the list, and does so again every hour. That also mends a restore of either side.

| Other option | Why not |
|---|---|
| Read `pending` for 30 days | Every refund would look unpaid, and no refunded order could be archived |
| Look each refund up daily | Thirty reads of Stripe for each refund, and a schedule that outlives the order's row |
| Stripe's webhooks | The adapter would need a public address and another secret, and would still have to list what it missed |
| A cursor in each shard | A new stored format, to be divided in splits, and a request a minute from every shard |
| A new status, `returned` | Clients of 0.4.0 don't know it, and `failed` already means that the money has not gone back |

**Tests.** `StripeAdapterTest.aRefundThatTheBankSendsBackNoLongerReadsAsRefunded`, `refundsThatComeBackAreListedOnceThoughASearchBreaksOff`, and `ReturnedRefundTest`. On real processes, `experiments/finds/money/refunds.py returned` (at commit 185d7e7a).

**Cost.** One read of Stripe a minute, and each hour one read of every order whose refund ever came back. It needs cluster version 5, and a Stripe key that may read events.

**After a restore.** The refund first read `refunded` again until the next round, and an earlier round would only have shortened that. Recovery now reads the whole list, and decides each order in it with that refund's verdict put right.
It asks only for what the adapter has stored, which is all that was ever shown, so it doesn't wait for Stripe. Each recovery takes all such orders back from the archive. With `--forget-lost-orders` it passes over a list that fails, and leaves it to the next round.
The tests are `itReadsFailedRightAfterARestore`, its twin for an archived order, and `refunds.py returned restored`.

**What is left.** Stripe keeps events for 30 days, so a return from longer before the upgrade is never found.
The simulated provider sends no refund back, so no seed has one, and `check-provider` doesn't try the list.
