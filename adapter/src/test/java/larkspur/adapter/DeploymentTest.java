package larkspur.adapter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.time.Duration;
import larkspur.transport.Trust;
import org.junit.jupiter.api.Test;

/** The adapter under the roles and probes of an ordinary deployment. */
class DeploymentTest {
    @Test
    void aRoleThatMayOnlyUseRowsServesOnceTheOwnerHasStartedThisRelease() throws IOException, SQLException {
        try (var postgres = new Postgres()) {
            String owner = postgres.urlOf("postgres");
            String worker = owner.replace("user=test", "user=worker");
            postgres.sql("CREATE ROLE worker LOGIN; REVOKE CREATE ON SCHEMA public FROM PUBLIC");
            assertThatThrownBy(() -> new Database(worker))
                    .hasMessageContaining("Start the adapter once as their owner");

            new TestAdapter(new ExampleWarehouse(), owner).close();
            postgres.sql("GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO worker");
            try (var adapter = new TestAdapter(new ExampleWarehouse(), worker)) {
                assertThat(adapter.get("adapter").field("id")).isNotEmpty();
            }
            try (var database = new Database(worker)) {
                assertThat(database.query("SELECT nextval('renewals')", row -> row.getLong(1)))
                        .hasSize(1);
                assertThatThrownBy(() -> database.define("CREATE TABLE IF NOT EXISTS of_a_later_release ()"))
                        .hasMessageContaining("as their owner");
            }
        }
    }

    @Test
    void probesNeedNoKeyAndFollowTheDatabase() throws IOException, InterruptedException {
        try (var postgres = new Postgres();
                var adapter = new TestAdapter(new ExampleWarehouse(), postgres.createDatabase())) {
            assertThat(withoutKey(adapter, "/healthz")).isEqualTo(200);
            assertThat(withoutKey(adapter, "/v1/adapter")).isEqualTo(401);

            postgres.crash();
            await().atMost(Duration.ofMinutes(1)).until(() -> withoutKey(adapter, "/readyz") == 503);
            assertThat(withoutKey(adapter, "/livez")).isEqualTo(200);
            postgres.start();
            await().atMost(Duration.ofMinutes(1)).until(() -> withoutKey(adapter, "/healthz") == 200);
        }
    }

    private static int withoutKey(TestAdapter adapter, String path) throws IOException, InterruptedException {
        return Trust.SYSTEM
                .blockingClient()
                .send(
                        HttpRequest.newBuilder(URI.create(adapter.url()).resolve(path))
                                .build(),
                        HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
