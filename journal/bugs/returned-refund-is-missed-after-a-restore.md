# A returned refund was missed after a restore of the adapter

**Found by** a model tester, on real processes.

**How it showed.** The Stripe adapter's database was restored. A refund that a bank sent back afterwards still read `refunded` after 200 s, and its retry got `not_owed`.

**Cause.** The node kept its cursor, and the restored database gave new rows numbers below it.

**Fix.** Each round first reads the last page again. If that has changed other than by growing, the node starts over. This needs nothing of the adapter, so it works with any.

**Test.** `ReturnedRefundsTest.aRefundThatARestoredAdapterListsBeforeTheCursorIsToldInTheNextRound`. The tester's script is `returned_refund_is_missed_after_an_adapters_restore.py`.

**Cost.** One more request a minute, once any refund has come back.
