# What the adapter may believe of its database

The adapter took three things for granted: a commit that returns is durable, a row that it can read is durable, and a connection keeps its session. Each is false in an ordinary deployment.
PostgreSQL commits locally and then waits for the standby. If that wait is cancelled, the commit succeeds with a warning, and the row is visible to all. A restart of the primary also shows such rows.

Now `Database.transact` has one rule: when it returns, all that the transaction wrote or read is on the standby.

## The options

These were compared by argument, and only the last was run.

| Option | Why not, or why |
|---|---|
| Fail a commit that warns | Needed, and not enough. The next look-up reads the row, writes nothing, and reports a verdict that the standby lacks |
| Match the warning's text | It is translated, and has no SQLSTATE of its own. Any warning of a `COMMIT` counts |
| Compare positions in `pg_stat_replication` | It needs a monitoring role, and the adapter would have to interpret `synchronous_standby_names` |
| Draw a transaction id in each read | A commit waits only if its transaction has written to the log |
| `pg_logical_emit_message` | It writes no table, so it would say nothing of a read-only database. Consumers of logical decoding would see it |
| Update one row | Every transaction would queue behind it |
| **Insert a row into an empty table, and roll back to a savepoint** | Chosen. The commit then waits, and the log is in order, so all that was read is covered. The row is dead at once, whatever snapshot a backup holds |

The same write makes every transaction fail on a standby or a read-only database, which gave the health check and the switchover most of their fixes.

## A full disk

An empty table's page still takes rows while `calls` can't grow. A probe that truncates a table would need a new page each time, but would wait behind `pg_dump`. One that creates a table each second would fill the catalog with dead rows.
So an adapter that has met `disk_full` fails its health check until it has created and dropped a table of 10,000 rows.

## What it costs

A call makes five durable commits where it made four, and a plain look-up makes one where it made none. Each transaction has one more round trip, and leaves one dead row for autovacuum.
Statements are no longer prepared on the server. None of this was timed, since Stripe allows about 25 orders a second. Look-ups and lists now fail while the database takes no writes.

The three tables of 0.4.0 are unchanged. In a run, 0.4.0 charged 50 orders, and this release then refunded all 50 from the same tables.
