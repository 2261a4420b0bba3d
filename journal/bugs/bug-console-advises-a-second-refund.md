# The console advised a refund that had been paid, and added retries up

**Found by** a model tester, in Chromium (B7).

**How it showed.** A refund of $39.98 came back from the bank, and was made again and paid. It stayed under "Refund again", and the order still warned of it, so a second clerk paid it once more. An order of $1,289.98 whose refund had failed twice was said to owe $2,579.96.

**Cause.** The list, the order's page and the finding all showed failures, where their readers wanted debts. Nothing related a later refund to an earlier one.

**Fix.** `OwedRefunds` is the one place that says what is owed. The order's new field `owed_refunds` and the list of failed refunds both come from it, and the pages only show them. A failed refund has a button that tries it again with its amount and lines. The refund's dialog reads the order again before it sends, and stops if somebody else has made a refund meanwhile. The finding no longer claims that nobody was paid.

**Options.** A field in the request that names the failed refund would be exact, but programs that follow the manual send none, and orders already have retries without it. So the first fix inferred a retry from time, lines and amount, which was unsound (see below).

The list's rows are corrected when a refund changes, because an archived order is not at hand later. They are checked against the order when read too, because release 0.6.0 never corrects them.

**Tests.** `OwedRefundsTest`, `ReturnedRefundTest.itIsListedForWhatIsStillOwedAndNotOnceThatIsPaid`, and in `decisions.test.js` "a refund that has failed three times is owed once" and "a refund's dialog sends nothing once somebody else has made a refund".

**Cost.** One new field in an order that owes something, and one read of an order for each row of the list.

**What the fix broke.** A model tester broke the inference in four ways. Twice a real debt vanished, which 0.6.0 had shown: a refund of a second mug was taken for a retry of the first, and after a restore had lost a failure's time, any later refund was taken for its retry. Twice a clerk still paid double: one refund for the sum of two debts matched neither, and a retry made before the node had heard of the failure did not count.

The second mug and the early retry leave the same records, apart from the time at which the node heard of the failure, and that says nothing of the shop's intent. So no rule over these records gets both right. Now a debt falls only where the order has no room for both refunds, in a line's units or in its total. Otherwise it stays, as an upper bound. The order's page and the refund's dialog then name the later refunds, say that Larkspur can't tell, and offer no **Try again…**. The new cases are in `OwedRefundsTest`, and in `decisions.test.js` as "failed refunds are not offered again". The tests that required a refund without lines to lower a debt now require that it does not.

**The second fix.** A refund's request can name the failed refunds that it pays again, in `retry_of`. The name is in the note's memo, so it outlasts a restore. The shard refuses a retry for more than those still owe (409 `not_owed`), so two clerks or a clerk and a program can't both pay.
**Try again…** sends it. While anything is owed, **Refund…** makes the clerk choose between paying that and something else. A default would have been wrong either way: one hides a debt, and the other leaves a paid one listed.
A retry of a refund that still reads `refunded` is refused too, although its shop may have heard of the return first. Taking it would pay twice if the shop were wrong, and waiting costs a minute.
It first went without a cluster version, which was [one of four mistakes](retries-of-refunds.md).
The tests are `RefundsTest.aFailedRefundIsPaidAgainOnlyOnceAndOnlyUpToWhatItOwes`, four in `OwedRefundsTest`, and "a refund must say whether it pays what is owed" in `decisions.test.js`.

**What is left.** A program that sends no `retry_of` leaves the records that the two mugs leave, so its failed refund stays listed as an upper bound, with the doubt named. A payment by other means can't be recorded. A row that 0.6.0 left behind stays for its 30 days if its order is in the archive, though the order's own page is right.

**Beside release 0.6.0.** A model tester found that a failed refund left the list for good if a later refund took its room, and then failed under a leader of 0.6.0, which does not put a row back.
A row is now deleted only once none of its order's refunds is open. Until then the page leaves it out. `owed_refund_leaves_the_list.py` in `experiments/finds/0.7.0/state` failed before and passes now. It needs the real 0.6.0. `RefundsTest.aFailedRefundKeepsItsRowWhileARefundIsOpen` checks the rule itself.
