# After a switchover the adapter stayed on the standby

**Found by** a model tester.

**How it showed.** The database's address followed a switchover 2 s late. All 16 connections stayed on the standby, and 100 of 100 later orders got stuck. A URL with both hosts did the same after a restart of the primary.

**Cause.** The adapter didn't ask for a primary, and its pool kept connections whose writes were refused.

**Fix.** It connects only to a server that takes writes, and gives up all connections when one turns out read-only. In both runs all 100 orders are now charged.

**Tests.** `DatabaseFaultsTest.ofTwoServersThePrimaryIsUsed` and `aReadOnlyDatabaseFailsTheHealthCheckAndItsConnectionsAreGivenUp`.

**Cost.** None is known.

**What the fix broke.** A model tester promoted the standby and let the old primary run on. The new time-out cancelled each commit there but kept its connection, which the socket's time-out used to drop, so 30 of 30 orders became stuck.
An unreplicated commit now empties the pool too, and all 30 were confirmed. The test is `DatabaseFaultsTest.aConnectionIsGivenUpOnceItsServerHasLostItsStandby`.
