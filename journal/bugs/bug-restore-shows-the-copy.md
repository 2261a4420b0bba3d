# After a restore, a confirmed order read `stuck`

**Found by** a model that read the manual against the brief. An independent model tester of the edges found the cases in an outage, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| The first read showed the copy's status | It started the look-up and did not wait for it | A read, list or repeated key, an operator's too, waits up to 2 s for the look-up, and for the steps to catch up |
| With the providers down, a charged order read `stuck` | The same | A stuck order gets 503 until it is known to be uncharged. So does one that is known to have been confirmed or cancelled |
| A confirmed order whose capture had been refused was stuck with `hold_expired` | Its booking was judged by today's time | A capture in the ledger, even a refused one, confirms it again |
| After an outage, a confirmed order whose capture was owed got stuck, and payment voided the hold under its booking | Only a capture kept an order from sticking, and payment voided a key that it had not looked up | Any ending in the ledger sets the step going again. Payment leaves such a key until intake has seen that no booking rests on it |
| After an outage, a cancelled order stayed stuck | Its look-up came while it was still pending, and was repeated only if its call was not in doubt | The same, and it is always repeated |

**Tests.** `SameEndingTest`, and `BeyondARestoreTest.aConfirmedOrderNeverReadsStuckAgain`.

**Cost.** After a restart of all nodes, a read of an open order can take 2 s. With both providers down, or payment down and the order booked, a stuck order and any list that has it answer 503. A hold in doubt is voided only once both providers have answered.

## What is left

A restart and a restore leave the same disks. While a provider that may know of an ending is down, an open order can therefore only show the copy or answer 503. For an order that is moving I chose the copy, with `hold: unknown`. Otherwise a
power cut in an outage would hide every waiting order from its owner. `BeyondARestoreTest.norPending` is expected to fail. A stuck order that one provider has shown to be uncharged is shown for the same reason.

Orders that got stuck or could be cancelled although they had ended have [their own entry](bug-confirmed-order-cancelled-after-restore.md).
