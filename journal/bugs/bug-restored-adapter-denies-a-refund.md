# A restored adapter denied a refund that Stripe had paid

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** `last-guard/refunds_after_a_restore.py` restores the adapter's PostgreSQL just after Stripe has paid 12 refunds whose answers were lost, and runs `recover` without rebuilding rows.
Eight read `failed`. None was paid twice, but a shop that reads `failed` pays by other means.

**Cause.** `RefundAction` answered `not_refunded` for any order without a row of its capture, and asked Stripe nothing.

**Fix.** It reads the order's intents. It refunds one that has succeeded, and answers `not_refunded` only if one is still uncaptured. If it knows of neither, it answers 409 and names the cause, so the refund stays `pending`.
This also mends a charge that only a void's `already_captured` had shown, whose plan has no amount.

| Option | What became of it |
|---|---|
| Answer 400, which parks the refund at once | Built first. A 409 needs no new kind of failure |
| Search Stripe for the order's id | Not tried. It would spare the operator these rows, but a search that finds nothing proves nothing |

**Tests.** Three cases of `LastGuardTest`, which fail without the fix. In the script, four of the eight now read `refunded`, and the four whose orders have no row left read `pending`.

**Cost.** An order that this adapter never charged, as after a change of providers, has its refund wait for an operator, where it failed.
