# `verify` reported a broken promise when a bank sent a refund back

**Found by** a model that read the code, and then shown on real processes.

**How it showed.** P29 failed three times for one sound order: its refund read `failed` with no such verdict, a paid refund was not shown, and with the next refund more was refunded than captured.

**Cause.** [The nodes had learnt](bug-returned-refund-reads-refunded.md) to read payment's list of returned refunds, and `verify` still knew only the ledger.

**Fix.** `verify` reads that list too, before its audit. A listed refund may go from `refunded` to `failed`, and counts toward no total. It must also end as `failed`, and `verify` waits for that.
Letting any paid refund fail would have been shorter, but would pass a cluster that forgets one and pays it again.

**Tests.** `ReturnedRefundsTest`, and `VerifyCommandTest.waitsForAnOrderToShowThatTheBankHasSentItsRefundBack`. On real processes, `experiments/finds/checks/verify_a_returned_refund.py` (at commit 185d7e7a).
