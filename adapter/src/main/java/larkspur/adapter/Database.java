package larkspur.adapter;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/** The adapter's PostgreSQL. Any number of processes may share it. No connection is held during a provider's request. */
public final class Database implements AutoCloseable {
    private static final String SCHEMA = """
            CREATE TABLE IF NOT EXISTS fences (
                caller text COLLATE "C" PRIMARY KEY,
                fence text NOT NULL);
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
                UNIQUE (order_id, key))""";

    /** A commit must be on disk before the adapter acts on it, and a frozen adapter must not keep a caller locked. */
    private static final String SESSION =
            "SET synchronous_commit = on; SET idle_in_transaction_session_timeout = '10s'";

    private static final int CONNECTIONS = 16;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** PostgreSQL could not be reached, or refused a statement. A write may have committed all the same. */
    public static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        private Failure(SQLException cause) {
            super("PostgreSQL: " + cause.getMessage(), cause);
        }
    }

    interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    /** Each statement sees all that was committed before it began. */
    record Transaction(Connection connection) {
        void run(String sql, @Nullable Object... values) {
            var _ = query(sql, _ -> true, values);
        }

        <T> List<T> query(String sql, RowReader<T> reader, @Nullable Object... values) {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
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
    }

    private final HikariDataSource pool;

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
        try (Connection first = server.getConnection()) {
            // Adapters that start together would trip over each other's CREATE. The lock ends with the connection.
            new Transaction(first).run("SELECT pg_advisory_lock(0, 0)");
            new Transaction(first).run(SCHEMA);
        } catch (SQLException e) {
            throw new Failure(e);
        }
        HikariConfig config = new HikariConfig();
        config.setDataSource(server);
        config.setAutoCommit(false);
        config.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
        config.setConnectionInitSql(SESSION);
        // Commits those settings, which the first rollback would otherwise undo.
        config.setIsolateInternalQueries(true);
        config.setMaximumPoolSize(CONNECTIONS);
        config.setConnectionTimeout(PATIENCE.toMillis());
        pool = new HikariDataSource(config);
    }

    <T> T transact(Function<Transaction, T> work) {
        try (Connection connection = pool.getConnection()) {
            T result = work.apply(new Transaction(connection));
            connection.commit();
            return result;
        } catch (SQLException e) {
            throw new Failure(e);
        }
    }

    /** One statement in a transaction of its own. */
    <T> List<T> query(String sql, RowReader<T> reader, @Nullable Object... values) {
        return transact(tx -> tx.query(sql, reader, values));
    }

    @Override
    public void close() {
        pool.close();
    }
}
