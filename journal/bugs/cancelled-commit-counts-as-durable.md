# A commit that the standby lacked counted as durable

**Found by** a model tester.

**How it showed.** PostgreSQL was cut off from its synchronous standby, a watchdog cancelled the hanging statements, and the standby was promoted. Of 30 orders, one was charged twice, four kept a hold, and 23 could not be refunded.

**Cause.** A cancelled wait makes `COMMIT` succeed with a warning, which the adapter didn't read. Such rows can also be read at once.

**Fix.** A commit that warns has failed, and [every transaction waits for the standby](../adapter-durability.md), also one that only reads. In the same run all 30 orders now agree with the fake's ledger.

**Tests.** `DatabaseFaultsTest.aCommitWhoseWaitForTheStandbyIsCancelledIsNeitherTrustedNorReadBack`.

**Cost.** One more durable commit a call, and one new table, which stays empty.
