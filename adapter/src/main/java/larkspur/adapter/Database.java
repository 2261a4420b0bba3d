package larkspur.adapter;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * The adapter's PostgreSQL. Any number of processes may share it, also through a pooler, since nothing is left in a session. No connection
 * is held during a provider's request.
 */
public final class Database implements AutoCloseable {
    private static final String SCHEMA = """
            CREATE TABLE IF NOT EXISTS fences (
                caller text COLLATE "C" PRIMARY KEY,
                fence text NOT NULL);
            CREATE TABLE IF NOT EXISTS leases (
                caller text COLLATE "C" PRIMARY KEY,
                position text COLLATE "C" NOT NULL,
                renewal bigint NOT NULL);
            CREATE SEQUENCE IF NOT EXISTS renewals;
            GRANT USAGE ON SEQUENCE renewals TO PUBLIC;
            CREATE TABLE IF NOT EXISTS calls (
                id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                caller text COLLATE "C",
                position text COLLATE "C",
                order_id text NOT NULL,
                customer text NOT NULL,
                key text NOT NULL,
                operation text NOT NULL,
                amount bigint,
                currency text,
                client_key_digest text,
                reason text,
                UNIQUE (caller, position, id),
                UNIQUE (order_id, id));
            CREATE TABLE IF NOT EXISTS keys (
                key text PRIMARY KEY,
                version bigint GENERATED ALWAYS AS IDENTITY,
                order_id text NOT NULL,
                state text NOT NULL CHECK (state IN ('open', 'sent', 'settling', 'decided', 'closing', 'closed')),
                created_at timestamptz NOT NULL DEFAULT now(),
                operation text,
                fingerprint text,
                plan jsonb,
                verdict jsonb,
                UNIQUE (order_id, key));
            CREATE TABLE IF NOT EXISTS claims (request text PRIMARY KEY, owner text NOT NULL);
            CREATE TABLE IF NOT EXISTS returned_refunds (
                id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                order_id text NOT NULL,
                customer text NOT NULL,
                refund text NOT NULL,
                UNIQUE (order_id, refund));
            CREATE TABLE IF NOT EXISTS jobs (
                key text PRIMARY KEY,
                order_id text NOT NULL,
                body text NOT NULL,
                UNIQUE (order_id, key));
            CREATE TABLE IF NOT EXISTS identity (
                single boolean PRIMARY KEY DEFAULT true CHECK (single),
                id text NOT NULL DEFAULT gen_random_uuid());
            INSERT INTO identity DEFAULT VALUES ON CONFLICT DO NOTHING;
            CREATE TABLE IF NOT EXISTS barrier ()""";

    /** What the tables of earlier releases lack. Each statement would lock its table even if it had nothing to add. */
    private static final String ADDITIONS = """
            SET LOCAL lock_timeout = '5s';
            DO $$ BEGIN
                IF to_regclass('calls_by_client_key') IS NULL THEN
                    CREATE INDEX calls_by_client_key ON calls (client_key_digest);
                END IF;
                IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'keys'::regclass AND attname = 'of_key') THEN
                    ALTER TABLE keys ADD of_key text;
                END IF;
                IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'calls'::regclass AND attname = 'memo') THEN
                    ALTER TABLE calls ADD memo text;
                END IF;
                IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'calls'::regclass AND attname = 'was_lost') THEN
                    ALTER TABLE calls ADD was_lost boolean;
                END IF;
                IF obj_description('keys'::regclass, 'pg_class') IS NULL THEN
                    UPDATE keys SET plan = plan || '{"return_url": ""}' WHERE state IN ('decided', 'closed') AND plan ->> 'return_url' <> '';
                    DELETE FROM jobs USING keys WHERE keys.key = jobs.key AND state = 'closed';
                    COMMENT ON TABLE keys IS 'A key that has ended keeps no return_url, and a closed one no job.';
                END IF;
            END $$""";

    /** A commit must be durable before the adapter acts on it, or else warn. A frozen adapter must not keep a caller locked. */
    private static final String SETTINGS = """
            SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
            SET LOCAL synchronous_commit = on;
            SET LOCAL client_min_messages = warning;
            SET LOCAL idle_in_transaction_session_timeout = '10s';
            """;

    /**
     * A row can be read before the standby has it, if its commit's wait was cancelled or the primary has restarted. Only a transaction that
     * has written waits for the standby, so each one writes a row and takes it back.
     */
    private static final String BARRIER =
            "SAVEPOINT barrier; INSERT INTO barrier DEFAULT VALUES; ROLLBACK TO barrier; RELEASE barrier";

    /** A role that may not create tables adds rows instead, and takes them back. */
    private static final String TRY_FOR_ROOM = """
            SAVEPOINT room;
            DO $$ BEGIN
                CREATE TABLE spare_room AS SELECT generate_series(1, 10000);
            EXCEPTION WHEN insufficient_privilege THEN
                INSERT INTO calls (order_id, customer, key, operation) SELECT '', '', repeat('.', 1000), '' FROM generate_series(1, 400);
            END $$;
            ROLLBACK TO room; RELEASE room""";

    /** SQLSTATEs. */
    private static final String READ_ONLY = "25006";

    private static final String DISK_FULL = "53100";

    private static final int CONNECTIONS = 16;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** PostgreSQL could not be reached, or refused a statement. A write may have committed all the same. */
    public static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final @Nullable String state;

        Failure(SQLException cause) {
            super("PostgreSQL: " + cause.getMessage(), cause);
            state = cause.getSQLState();
        }
    }

    /** Makes a value of one row. */
    public interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    /** Each statement sees all that was committed before it began. */
    public record Transaction(Connection connection) {
        public void run(String sql, @Nullable Object... values) {
            var _ = query(sql, _ -> true, values);
        }

        public <T> List<T> query(String sql, RowReader<T> reader, @Nullable Object... values) {
            try (PreparedStatement statement = prepare(sql)) {
                for (int i = 0; i < values.length; i++) {
                    statement.setObject(i + 1, values[i]);
                }
                List<T> found = new ArrayList<>();
                if (statement.execute()) {
                    ResultSet rows = statement.getResultSet();
                    while (rows.next()) {
                        found.add(reader.read(rows));
                    }
                }
                return found;
            } catch (SQLException e) {
                throw new Failure(e);
            }
        }

        /** A commit whose wait for the standby is cancelled succeeds, with a warning that has no code of its own. */
        private void commit() throws SQLException {
            try (PreparedStatement commit = prepare("COMMIT")) {
                commit.execute();
                if (commit.getWarnings() != null) {
                    throw commit.getWarnings();
                }
            }
        }

        /** A statement is cancelled before its socket times out, since a session that waits for the standby outlives its connection. */
        private PreparedStatement prepare(String sql) throws SQLException {
            PreparedStatement statement = connection.prepareStatement(sql);
            statement.setQueryTimeout(2 * (int) PATIENCE.toSeconds());
            return statement;
        }
    }

    private final HikariDataSource pool;
    private volatile boolean foundDiskFull;

    /** Connects, and creates the tables that are missing. */
    public Database(String jdbcUrl) {
        PGSimpleDataSource server = new PGSimpleDataSource();
        try {
            server.setUrl(jdbcUrl);
        } catch (IllegalArgumentException _) {
            // The driver's message would quote the password.
            throw new IllegalArgumentException(
                    "the database's URL must be like jdbc:postgresql://HOST/NAME?user=U&password=P");
        }
        server.setSocketTimeout(3 * (int) PATIENCE.toSeconds());
        server.setTargetServerType("primary");
        // A prepared statement would be left in its session.
        server.setPrepareThreshold(0);
        try (Connection first = server.getConnection()) {
            first.setAutoCommit(false);
            Transaction tx = new Transaction(first);
            tx.run(SETTINGS);
            // A large table takes longer to index than any request may.
            first.setNetworkTimeout(Runnable::run, (int) Duration.ofHours(1).toMillis());
            Schemas.apply(tx, SCHEMA + ";\n" + ADDITIONS);
            tx.commit();
        } catch (SQLException e) {
            throw new Failure(e);
        }
        HikariConfig config = new HikariConfig();
        config.setDataSource(server);
        config.setAutoCommit(false);
        config.setMaximumPoolSize(CONNECTIONS);
        config.setConnectionTimeout(PATIENCE.toMillis());
        pool = new HikariDataSource(config);
    }

    /** Creates a backend's own tables. The statements run at each start, so they must do nothing the second time. */
    public void define(String schema) {
        transact(tx -> {
            Schemas.apply(tx, schema);
            return true;
        });
    }

    boolean answers() {
        try (Connection connection = pool.getConnection()) {
            return connection.isValid((int) PATIENCE.toSeconds());
        } catch (SQLException _) {
            return false;
        }
    }

    /** On return, all that the work has written or read is durable, also on a synchronous standby. */
    public <T> T transact(Function<Transaction, T> work) {
        try (Connection connection = pool.getConnection()) {
            Transaction tx = new Transaction(connection);
            tx.run(SETTINGS + BARRIER);
            T result = work.apply(tx);
            tx.commit();
            return result;
        } catch (SQLWarning unreplicated) {
            // The standby may be missing because it has become the primary.
            pool.getHikariPoolMXBean().softEvictConnections();
            throw new Failure(unreplicated);
        } catch (SQLException e) {
            throw new Failure(e);
        } catch (Failure failure) {
            if (READ_ONLY.equals(failure.state)) {
                // The address may lead to another primary by now.
                pool.getHikariPoolMXBean().softEvictConnections();
            } else if (DISK_FULL.equals(failure.state)) {
                foundDiskFull = true;
            }
            throw failure;
        }
    }

    /** Throws unless a write becomes durable. A full disk still takes a row that fits into its page, so one must show that a file can grow. */
    void checkHealth() {
        boolean suspect = foundDiskFull;
        transact(tx -> {
            if (suspect) {
                tx.run(TRY_FOR_ROOM);
                foundDiskFull = false;
            }
            return true;
        });
    }

    /** One statement in a transaction of its own. */
    public <T> List<T> query(String sql, RowReader<T> reader, @Nullable Object... values) {
        return transact(tx -> tx.query(sql, reader, values));
    }

    @Override
    public void close() {
        pool.close();
    }
}
