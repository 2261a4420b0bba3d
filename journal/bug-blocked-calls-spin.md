# A warehouse whose clock was ahead had every order call it once a second

**Found by** an independent model tester who checked a record of clients' requests. The fix of bug 13 had caused it.

**How it showed.** The warehouse was an hour ahead of payment, and holds lasted 30 minutes. It took every `Execute-Before` for past, and blocked 10,782 calls for 200 orders in 50 s.
No order stuck, and `status` called the warehouse `ok`.

**Cause.** A blocked call was put off for a second, on the guess that the node would then find the hold ended too. That spent no budget.

**Fix.** If the hold has not ended by payment's clock, the call counts as failed. It backs off, and its dead letter says to check the provider's clock.

**Test.** `UncheckedClockTest.aWarehouseThatFindsEveryHoldEndedIsBackedOffFromAndNamed`.

**What is left.** The gate still does not count such calls, so only each order's own back-off spaces them. No tester has tried this fix.
