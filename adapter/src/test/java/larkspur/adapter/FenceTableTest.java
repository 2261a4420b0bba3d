package larkspur.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FenceTableTest {
    @Test
    void aCallerThatHasCallsIsListedThoughItsFenceIsGone() throws IOException {
        try (var postgres = new Postgres();
                var database = new Database(postgres.createDatabase())) {
            FenceTable table = new FenceTable(database);
            table.install("b/2", "f", List.of(""), "");
            table.install("b/4", "f", List.of(""), "");
            var _ = database.query("""
                    INSERT INTO calls (caller, position, order_id, customer, key, operation)
                    SELECT caller, position, 'o', 'ada', 'k', 'authorize'
                    FROM unnest('{a/1,b/1,b/2,b/3,c/1}'::text[]) caller, unnest('{f-1,f-2}'::text[]) position RETURNING id""", _ -> true);

            assertThat(table.list("b/"))
                    .extracting(row -> row.valueStream().toList().toString().replace("\"", ""))
                    .containsExactly(
                            "[b/1, null, f-2, 0]", "[b/2, f, f-2, 0]", "[b/3, null, f-2, 0]", "[b/4, f, null, 0]");
        }
    }
}
