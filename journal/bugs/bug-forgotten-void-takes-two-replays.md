# A void that a restore had forgotten cost a second replay

**Found by** seed 9431619 at 8418f306, in a model developer's sweep.

**How it showed.** Payment had given an order up, and intake had not read that when the disks were copied. A replay then made a hold, which payment voided for want of an answer.
After the restore the order read `payment_unavailable`. A replay adopted the voided hold, and the order was stuck again with `processing_error`. It was never charged wrongly.

**Cause.** A hold that was voided is replaced only for an operator whose dead letter said so. Intake looked for one only under the keys that payment was known not to have used,
and news from before a cold start names no such keys.

**Fix.** If payment has no call in doubt, a voided hold under a key that it had not sent is from the forgotten time. The dead letter then says so, and one replay is enough.

**Test.** `ForgottenHoldTest`. On six real nodes the first replay ended in `processing_error` before the fix, and in a charge after it.

**Cost.** None.

## What is left

If payment gives up with a call in doubt, and intake hears that only after the restore, the second replay is still needed. Payment may then void a forgotten hold itself, under the very key that it reports as unsent.
Warning of every such void would turn an outage's dead letters into `processing_error`, also at a plain restart. Telling the two apart needs one more field in payment's news and in the order's row.
Seed 12041175 at 8418f306 shows this, and `ForgottenHoldTest.andIfPaymentGivesUpOnlyAfterTheRestore` is expected to fail.
