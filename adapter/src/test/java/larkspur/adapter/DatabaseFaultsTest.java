package larkspur.adapter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The adapter on a PostgreSQL that answers, but can't make a write durable. */
class DatabaseFaultsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String WAITING = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

    private static final Backend HEALTHY = new Backend() {
        @Override
        public Map<Operation, Action> actions() {
            return Map.of();
        }

        @Override
        public void checkHealth() {}
    };

    @AutoClose
    private Postgres postgres;

    @BeforeEach
    void startPostgres() throws IOException {
        postgres = new Postgres();
    }

    @Test
    void aCommitWhoseWaitForTheStandbyIsCancelledIsNeitherTrustedNorReadBack() throws Exception {
        // That would hide the warning, which is the only sign.
        postgres.set("client_min_messages", "error");
        try (var adapter = adapterWithoutItsStandby()) {
            assertThat(cancellingWaits(() -> adapter.closeKey("hold"))).isEqualTo("503");
            assertThat(postgres.sql("SELECT key FROM calls")).containsExactly("hold");
            assertThat(cancellingWaits(
                            () -> adapter.post("lookup", "none", "'close':null").summary()))
                    .isEqualTo("503");

            postgres.set("synchronous_standby_names", "");
            await().atMost(PATIENCE).until(() -> adapter.closeKey("hold").equals("closed"));
        }
    }

    @Test
    void aMissingStandbyFailsTheHealthCheckAndLeavesNoSessionWaiting() throws Exception {
        try (var adapter = adapterWithoutItsStandby()) {
            assertThat(adapter.health()).isEqualTo(503);
            await().atMost(PATIENCE)
                    .until(() -> postgres.sql("SELECT pid" + WAITING).isEmpty());
        }
    }

    @Test
    void aConnectionIsGivenUpOnceItsServerHasLostItsStandby() throws SQLException {
        try (var database = new Database(postgres.urlOf("postgres"))) {
            loseTheStandby();
            List<String> sessions = new ArrayList<>();

            assertThatThrownBy(() -> database.transact(
                            tx -> sessions.addAll(tx.query("SELECT pg_backend_pid()", row -> row.getString(1)))))
                    .isInstanceOf(Database.Failure.class);

            await().atMost(PATIENCE)
                    .until(() -> postgres.sql("SELECT pid FROM pg_stat_activity WHERE pid = " + sessions.getFirst())
                            .isEmpty());
        }
    }

    @Test
    void aReadOnlyDatabaseFailsTheHealthCheckAndItsConnectionsAreGivenUp() throws SQLException {
        try (var adapter = new TestAdapter(HEALTHY, postgres.urlOf("postgres") + "&ApplicationName=adapter")) {
            postgres.set("default_transaction_read_only", "on");
            assertThat(adapter.health()).isEqualTo(503);
            await().atMost(PATIENCE)
                    .until(() -> adapter.health() == 503
                            && postgres.sql("SELECT pid FROM pg_stat_activity WHERE application_name = 'adapter'")
                                    .isEmpty());

            postgres.set("default_transaction_read_only", "off");
            await().atMost(PATIENCE).until(() -> adapter.health() == 200);
        }
    }

    /** Triggers stand for the disk. As on a real one, a write that fits into a page of its table still succeeds. */
    @Test
    void aFullDiskFailsTheHealthCheckUntilAFileCanGrow() throws SQLException {
        try (var adapter = adapter()) {
            postgres.sql("""
                    CREATE FUNCTION no_page() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
                    CREATE FUNCTION no_file() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
                    CREATE TRIGGER no_page BEFORE INSERT ON calls EXECUTE FUNCTION no_page();
                    CREATE EVENT TRIGGER no_file ON ddl_command_start WHEN TAG IN ('CREATE TABLE AS') EXECUTE FUNCTION no_file()""");
            assertThat(adapter.closeKey("hold")).isEqualTo("503");
            assertThat(adapter.health()).isEqualTo(503);

            postgres.sql("DROP FUNCTION no_page, no_file CASCADE");
            await().atMost(PATIENCE).until(() -> adapter.health() == 200);
        }
    }

    @Test
    void ofTwoServersThePrimaryIsUsed() throws IOException {
        try (var standby = new Postgres(postgres);
                var adapter = new TestAdapter(
                        HEALTHY, postgres.urlOf("postgres").replace("//", "//" + standby.address() + ","))) {
            assertThat(adapter.closeKey("hold")).isEqualTo("closed");
        }
    }

    /** A pooler may give each transaction another session, which has the server's defaults. */
    @Test
    void aTransactionNeedsNothingOfItsSession() throws SQLException {
        postgres.set("synchronous_commit", "off");
        postgres.set("default_transaction_isolation", "repeatable read");
        try (var database = new Database(postgres.urlOf("postgres"))) {
            database.query("RESET ALL", _ -> true);
            assertThat(database.query(
                            "SELECT current_setting('synchronous_commit') || ', ' || current_setting('transaction_isolation')",
                            row -> row.getString(1)))
                    .containsExactly("on, read committed");
        }
    }

    @Test
    void anAdapterStartsBesideTheLockThatAnEarlierReleaseLeftInAPooler() throws SQLException {
        try (var pooled = new Database(postgres.urlOf("postgres"))) {
            pooled.query("SELECT pg_advisory_lock(0, 0)", _ -> true);
            try (var adapter = adapter()) {
                assertThat(adapter.health()).isEqualTo(200);
                assertThat(postgres.sql("SELECT pid FROM pg_locks WHERE locktype = 'advisory'"))
                        .hasSize(1);
            }
        }
    }

    private TestAdapter adapter() {
        return new TestAdapter(HEALTHY, postgres.urlOf("postgres"));
    }

    private TestAdapter adapterWithoutItsStandby() throws SQLException {
        TestAdapter adapter = adapter();
        loseTheStandby();
        return adapter;
    }

    private void loseTheStandby() throws SQLException {
        postgres.set("synchronous_standby_names", "absent");
        // Commits wait only once the checkpointer has read the setting too, which it does before a checkpoint.
        postgres.sql("CHECKPOINT");
    }

    private String cancellingWaits(Supplier<String> request) {
        CompletableFuture<String> answer = CompletableFuture.supplyAsync(request, Thread::startVirtualThread);
        await().atMost(PATIENCE)
                .until(() ->
                        postgres.sql("SELECT pg_cancel_backend(pid)" + WAITING).isEmpty() && answer.isDone());
        return answer.join();
    }
}
