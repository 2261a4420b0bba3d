# Retries of refunds paid units twice

**Found by** two model testers, each on real processes, in [the second fix of retries](retries-of-refunds.md). The scripts are `refund_stories.py` in `experiments/finds/0.7.0/record`, and `retry_pays_a_unit_twice.py` and `restore_revives_a_paid_debt.py` in `experiments/finds/0.7.0/stripe`.

| How it showed | Cause |
|---|---|
| One mug's refund failed, and a later refund of both mugs was paid. The first stayed listed, and its retry made it 3,000 for two mugs of 1,000 | A refund lowered a debt only if all its units had been named before |
| A debt was paid in two parts, and one part failed. Its units were then free, though the other part had paid for some | Units were handed from one refund to the next at the time of the request. The first part took all, and the second none |
| A refund that was said to be for something else cleared a debt | It took the debt's units, and so looked like a retry |
| After a restore, a debt that had been paid was listed again, and was paid twice | The restore lost the times of the failures. A retry without `retry_of` was then counted against the debt that a later retry named |
| A key that was repeated with an added `retry_of` got 202, and paid no debt | The field was compared only if the first request had it |

**Fix.** A failed refund and all its retries are one family, whose units count once. `RefundedUnits` works them out from the present states whenever a refund is asked for, so no order of failures can lose them. A family that is still owed keeps its units from a refund that is for something else, which would have been refused just so if the first had been paid.
A refund without `retry_of` lowers a debt by the part of its amount that falls on the units for which the order has no room.

**Options.** Refusing a retry whose units are taken would have stopped the first case, but it would leave the debt listed with no way to pay a true remainder. Sharing the amount by units and not by prices leaves a dear item's debt standing beside a cheap item.

**What the first fix missed.** It counted the retries that name one refund before all others, spread a refund's share over the debts of all its lines, and matched a debt only by its own lines. A third tester's random walk then had 5 of 400 orders paid wrongly, and none if every refund had `retry_of`. `retries_that_pay_twice.py` in `experiments/finds/0.7.0/retries` has the four cases.
The order of counting was the wrong tool, since each order is wrong for some history. `Debts` now treats it as a problem of flow. Refunds pay debts in the order of their times, line by line. A named retry was taken only because its debts were owed, so if it finds them paid, it moves an earlier payment to another debt that this could have been for.
The same walk then had 3 of 700 paid wrongly (`debt_of_two_lines.py`), since one line's refund took a debt's part for another line. Each debt now first gets only its part for that line. Letting every payment move earlier ones would also do, but its work grows with the square of all refunds' lines.
A fourth tester's run had 1 of 700 (`retry_of_two_debts.py` in `experiments/finds/0.7.0/recovery`). A retry of two debts had stored only the lines that no other retry held, so a refund of the other line did not pay it. Any retry may now be paid by a refund of its family's lines.

**Tests.** Nine in `OwedRefundsTest`: `aRefundOfBothUnitsPaysTheDebtOfOne`, the one after it, and seven from `paidDebtsStayPaidAfterARestoreThatLosesTheTimesOfTheirFailures` on. Four in `RefundsTest`, from `aRetryTakesTheUnitsThatAFailedRetryHasGivenBack` on.

**Cost.** A refund with `"retry_of": []` can get `too_many_units` where it was taken before. No format changed.

**What is left.** A part that was stored without lines shows none, so the console can offer an item whose refund the API then refuses.
