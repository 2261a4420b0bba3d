# A returned refund was missed after a restore of the adapter

**Found by** a model tester, on real processes.

**How it showed.** The Stripe adapter's database was restored. A refund that a bank sent back afterwards still read `refunded` after 200 s, and its retry got `not_owed`.

**Cause.** The node kept its cursor, and the restored database gave new rows numbers below it.

**Fix.** The library numbers the rows by the time, in microseconds, and the contract asks other adapters to do likewise.

**What failed.** The first fix had the node read its last page again, and start over unless that had only grown. Its unit test passed, but the tester's script still showed the bug. The restored adapter found the three refunds newest first, so the new one got the lowest number, and the page after it began as before.

**Test.** `RestoredDatabaseTest.aRefundThatComesBackAfterARestoreIsListedAfterEveryEarlierCursor`. The tester's script is `returned_refund_is_missed_after_an_adapters_restore.py`.

**Cost.** An adapter of an earlier release on the same database adds rows below the cursor, which then wait for [the hourly review](work-grows-with-time.md).
