# Behind a pooler a second adapter could not start, and commits were not synchronous

**Found by** a model tester (K92).

**How it showed.** With PgBouncer pooling by transaction, a second adapter failed to start five times of five. The tester also suspected the commits, and was right. With `synchronous_commit = off` as the database's default,
and sessions that the pooler renewed every 2 s, release 0.4.0 stored 100 of 100 calls without waiting for the disk.

**Cause.** A lock and the settings belonged to the session, which a pooler keeps or swaps as it likes.

**Fix.** They belong to the transaction, and no statement is prepared on the server. The lock has a new number, since 0.4.0 may have left the old one in a pooler. All five starts now succeed, and 100 of 100 calls are stored synchronously.

**Tests.** `DatabaseFaultsTest.aTransactionNeedsNothingOfItsSession` and `anAdapterStartsBesideTheLockThatAnEarlierReleaseLeftInAPooler`.

**Cost.** One more round trip in each transaction, and each statement is planned anew.
