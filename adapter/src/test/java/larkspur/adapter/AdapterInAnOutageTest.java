package larkspur.adapter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** What the adapter says during and after an outage. */
class AdapterInAnOutageTest extends StripeFixture {
    /** Over the time for which one health check serves. */
    private static final Duration UNTIL_THE_NEXT_CHECK = Duration.ofMillis(1200);

    private static final int MORE_THAN_IT_TAKES = 600;

    @Test
    void theHealthCheckFailsWhileStripeAnswersWithAnEmpty503() throws InterruptedException {
        assertThat(adapter.health()).isEqualTo(200);
        for (String step : List.of("create", "confirm", "read", "list", "card", "events")) {
            stripe.refuse(step, HttpResponse.of(503, "text/plain", new byte[0]));
        }
        assertThat(authorize().status()).isGreaterThanOrEqualTo(500);
        Thread.sleep(UNTIL_THE_NEXT_CHECK);

        int health = adapter.health();

        assertThat(health).isEqualTo(503);
    }

    /** A trigger stands for the disk. */
    @Test
    void theHealthCheckPassesAgainAfterAFullDiskUnderARoleThatMayOnlyUseRows()
            throws InterruptedException, SQLException {
        String owner = postgres.urlOf("postgres");
        new Database(owner).close();
        postgres.sql("""
                CREATE ROLE worker LOGIN;
                REVOKE CREATE ON SCHEMA public FROM PUBLIC;
                GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO worker;
                CREATE FUNCTION no_page() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
                CREATE TRIGGER no_page BEFORE INSERT ON calls EXECUTE FUNCTION no_page()""");
        try (var worker = new TestAdapter(checkingHealthBy(() -> {}), owner.replace("user=test", "user=worker"))) {
            assertThat(worker.health()).isEqualTo(200);
            assertThat(worker.closeKey("hold")).isEqualTo("503");
            Thread.sleep(UNTIL_THE_NEXT_CHECK);
            assertThat(worker.health()).isEqualTo(503);
            postgres.sql("DROP FUNCTION no_page CASCADE");
            assertThat(worker.closeKey("hold")).isEqualTo("closed");
            Thread.sleep(UNTIL_THE_NEXT_CHECK);

            int health = worker.health();

            assertThat(health).isEqualTo(200);
        }
    }

    @Test
    void leasesAreRenewedWhileRequestsThatHangAtTheProviderFillTheAdapter() {
        CompletableFuture<Void> outageEnds = new CompletableFuture<>();
        AtomicInteger turnedAway = new AtomicInteger();
        try (var hanging = new TestAdapter(checkingHealthBy(outageEnds::join), databaseUrl);
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                assertThat(renewLeases(hanging)).isEqualTo(200);
                for (int call = 0; call < MORE_THAN_IT_TAKES; call++) {
                    callers.execute(() -> turnedAway.addAndGet(hanging.health() == 429 ? 1 : 0));
                }
                await().atMost(Duration.ofMinutes(1)).until(() -> turnedAway.get() > 0);

                int status = renewLeases(hanging);

                assertThat(status).isEqualTo(200);
            } finally {
                outageEnds.complete(null);
            }
        }
    }

    private static int renewLeases(TestAdapter adapter) {
        return adapter.post("leases", "none", "'leases':[]").status();
    }

    private static Backend checkingHealthBy(Runnable check) {
        return new Backend() {
            @Override
            public Map<Operation, Action> actions() {
                return Map.of();
            }

            @Override
            public void checkHealth() {
                check.run();
            }
        };
    }
}
