package larkspur.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class DeclarationTest {
    private static final String NOTE = "'of':'unused','reason':'shipment','memo':'%s'";

    @Test
    void theIdStaysWithTheDatabase() throws IOException {
        try (var postgres = new Postgres()) {
            String url = postgres.createDatabase();
            String id;
            try (var adapter = new TestAdapter(new ExampleWarehouse(), url)) {
                id = adapter.get("adapter").field("id");
            }
            try (var again = new TestAdapter(new ExampleWarehouse(), url);
                    var other = new TestAdapter(new ExampleWarehouse(), postgres.createDatabase())) {
                assertThat(again.get("adapter").field("id")).isNotEmpty().isEqualTo(id);
                assertThat(again.get("fences").field("adapter_id")).isEqualTo(id);
                assertThat(other.get("adapter").field("id")).isNotEqualTo(id);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.4.0", "0.5.0", "0.6.0"})
    void theTablesOfAnEarlierReleaseKeepTheirCallsTakeMemosAndLoseReturnUrls(String release)
            throws IOException, SQLException {
        try (var postgres = new Postgres();
                InputStream tables = requireNonNull(getClass().getResourceAsStream("/tables-of-" + release + ".sql"))) {
            String url = postgres.createDatabase();
            try (Connection connection = DriverManager.getConnection(url)) {
                new Database.Transaction(connection).run(new String(tables.readAllBytes(), UTF_8) + """
                        INSERT INTO calls (order_id, customer, key, operation) VALUES ('ord_1', 'ada', 'old', 'reserve');
                        INSERT INTO keys (key, order_id, state, operation, verdict, plan)
                            VALUES ('old', 'ord_1', 'decided', 'reserve', '{"result": "reserved"}',
                                '{"job": "job_1", "return_url": "https://shop.example/ada"}')""");
            }
            try (var adapter = new TestAdapter(new ExampleWarehouse(), url)) {
                assertThat(postgres.dump(url)).contains("job_1").doesNotContain("shop.example");
                String longest = "m".repeat(4096);
                assertThat(adapter.get("adapter").field("id")).isNotEmpty();
                assertThat(adapter.post("unbook", "new", NOTE.formatted(longest))
                                .summary())
                        .isEqualTo("nothing");
                assertThat(adapter.post("unbook", "long", NOTE.formatted(longest + "m"))
                                .summary())
                        .isEqualTo("400 not_executed");

                JsonNode calls = adapter.post("lookup", "none", "'close':null").body();
                assertThat(calls.at("/verdicts/0/result").asString()).isEqualTo("reserved");
                assertThat(calls.at("/verdicts/1/memo").asString()).isEqualTo(longest);
            }
        }
    }
}
