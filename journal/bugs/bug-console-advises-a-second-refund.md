# The console advised a refund that had been paid, and added retries up

**Found by** a model tester, in Chromium (B7).

**How it showed.** A refund of $39.98 came back from the bank, and was made again and paid. It stayed under "Refund again", and the order still warned of it, so a second clerk paid it once more. An order of $1,289.98 whose refund had failed twice was said to owe $2,579.96.

**Cause.** The list, the order's page and the finding all showed failures, where their readers wanted debts. Nothing related a later refund to an earlier one.

**Fix.** `OwedRefunds` is the one place that says what is owed. The order's new field `owed_refunds` and the list of failed refunds both come from it, and the pages only show them. A failed refund has a button that tries it again with its amount and lines. The refund's dialog reads the order again before it sends, and stops if somebody else has made a refund meanwhile. The finding no longer claims that nobody was paid.

**Options.** A field in the request that names the failed refund would be exact, but programs that follow the manual send none, and orders already have retries without it. So a retry is inferred from time, lines and amount, by the rule in the runbook. Two refunds without lines can't be told apart, and the later counts as a retry, since a second payment can't be taken back. The order's page still lists both.

The list's rows are corrected when a refund changes, because an archived order is not at hand later. They are checked against the order when read too, because release 0.6.0 never corrects them.

**Tests.** `OwedRefundsTest`, `ReturnedRefundTest.itIsListedForWhatIsStillOwedAndNotOnceThatIsPaid`, and in `decisions.test.js` "a refund that has failed three times is owed once" and "a refund's dialog sends nothing once somebody else has made a refund".

**Cost.** One new field in an order that owes something, and one read of an order for each row of the list.

**What is left.** A payment by other means can't be recorded. A row that 0.6.0 left behind stays for its 30 days if its order is in the archive, though the order's own page is right.
