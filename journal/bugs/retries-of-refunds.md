# Four mistakes in the retries of failed refunds

**Found by** a model tester, on real processes, soon after [`retry_of`](bug-console-advises-a-second-refund.md) was added. The scripts are in `experiments/finds/0.7.0/waits-and-refunds`.

## Paid twice in a rolling upgrade

A node of 0.7.0 took `retry_of` and passed it to a leader of 0.6.0, which checks no debt. Two clerks both got 202, and nine of nine debts were paid twice.

The API now refuses a `retry_of` that names a refund below cluster version 7, with 409 `unsafe`. An empty list promises nothing, and is still taken. The console tells the clerk to wait for the end of the upgrade, and not to send the refund as something else.
The cost is that the console can't pay a debt until the raise. The tests are `LinesAndClaimsTest.aRetryOfARefundWaitsUntilEveryLeaderChecksItsDebt`, and "a retry that must wait for the end of an upgrade" in `decisions.test.js`.

## Paid twice after two restores

A retry got 503, since no provider took its note. A restore lost it, and a clerk made another. A second restore, to a later time, brought the first back, and both were paid.

A recovery dropped the refunds without a note only if they passed the order's total or a line's units. It now also drops them if a retry's debt is no longer owed. Their callers have had only 503. The test is `RecoveredChangesTest.aRetryWithoutANoteStandsUnlessAnotherHistoryHasPaidItsDebt`.

## A retry left its units free

A failed refund gives its units back, and the manual's retry names no lines. So a teapot that had been paid by a retry could be refunded again.

A retry without lines now gets those of the refunds that it names, less any that another retry has taken over, and as far as they are free. They are stored with it, so the note, the console and the next retry all see them. Putting `lines` back into the example would have left the trap for anybody who omits them.
A retry of part of a debt takes all its units, and one retry takes at most 100 lines. The tests are `aRetryWithoutLinesTakesTheFailedRefundsUnitsOnce` and `aRetryThatFailsHandsItsUnitsToTheNext` in `RefundsTest`.

## The wrong debt fell

Two mugs were refunded. The second refund failed, and was made again without `retry_of`. When the bank later sent the first back, the old retry was counted against that one. The order then listed the wrong refund, or too little.

Such a retry now counts against the refunds that were already owed when it was made, and against others only if there were none. So one refund for a known debt and for one that the node had not heard of leaves the second listed. The test is `OwedRefundsTest.aRetryIsOfTheRefundThatWasOwedAndNotOfOneThatCameBackLater`.
