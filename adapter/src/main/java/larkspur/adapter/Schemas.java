package larkspur.adapter;

import java.sql.SQLException;
import java.sql.Statement;

/**
 * Creates tables, and records which statements have run. PostgreSQL checks the right to create before {@code IF NOT EXISTS}, so a role that
 * may only read and write rows goes by that record.
 */
final class Schemas {
    private static final String INSUFFICIENT_PRIVILEGE = "42501";

    private Schemas() {}

    static void apply(Database.Transaction tx, String schema) {
        // Adapters that start together would trip over each other's CREATE.
        // Release 0.4.0 may have left the lock (0, 0) in a pooler's session.
        tx.run("SELECT pg_advisory_xact_lock(0, 1); SAVEPOINT schema");
        try (Statement statements = tx.connection().createStatement()) {
            statements.execute(schema + ";\nCREATE TABLE IF NOT EXISTS schemas (digest bytea PRIMARY KEY)");
        } catch (SQLException e) {
            if (!INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
                throw new Database.Failure(e);
            }
            tx.run("ROLLBACK TO schema");
            if (!wasApplied(tx, schema)) {
                throw new Database.Failure(new SQLException(
                        "this role may not create or change the tables that this release needs. Start the adapter once as their"
                                + " owner, and then grant this role SELECT, INSERT, UPDATE and DELETE on all of them",
                        e.getSQLState(),
                        e));
            }
            return;
        }
        tx.run("INSERT INTO schemas VALUES (sha256(convert_to(?, 'UTF8'))) ON CONFLICT DO NOTHING", schema);
    }

    private static boolean wasApplied(Database.Transaction tx, String schema) {
        return !tx.query("SELECT WHERE has_table_privilege(to_regclass('schemas'), 'SELECT')", _ -> true)
                        .isEmpty()
                && !tx.query("SELECT FROM schemas WHERE digest = sha256(convert_to(?, 'UTF8'))", _ -> true, schema)
                        .isEmpty();
    }
}
