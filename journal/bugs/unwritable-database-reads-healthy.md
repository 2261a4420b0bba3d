# A database that took no writes passed the health check

**Found by** a model tester.

**How it showed.** With the adapter's database full, read-only or without its standby, nodes took each failure for its order's own. Up to 600 orders were unsettled under a backlog limit of 200.

**Cause.** The check was a bare `SELECT`.

**Fix.** It [commits a write](../adapter-durability.md), and after a full disk it grows a file. All three runs now end with 200 unsettled orders and the rest refused.
A statement is also cancelled after 10 s, since a session that waits for the standby outlives its connection.

**Tests.** `DatabaseFaultsTest.aFullDiskFailsTheHealthCheckUntilAFileCanGrow`, `aMissingStandbyFailsTheHealthCheckAndLeavesNoSessionWaiting` and `aReadOnlyDatabaseFailsTheHealthCheckAndItsConnectionsAreGivenUp`.

**Cost.** At most one commit a second while nodes ask.
