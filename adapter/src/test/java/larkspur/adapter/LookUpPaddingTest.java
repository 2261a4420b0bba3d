package larkspur.adapter;

import static larkspur.adapter.TestAdapter.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** experiments/unmarked-raise shows what the real releases make of the padding. */
class LookUpPaddingTest {
    private static final String CALLER = "shop/s0/warehouse";
    private static final String LINES = "'lines':[{'sku':'TEAPOT-1','quantity':1}]";

    @Test
    void onlyOrdersOfVersion6ArePaddedAndOnlyUntilANewFenceHasALease() throws IOException {
        try (var postgres = new Postgres();
                var adapter = new TestAdapter(new ExampleWarehouse(), postgres.createDatabase())) {
            install(adapter, "a", "");
            renew(adapter, "a-1");
            call(adapter, "earlier", "book", LINES + ",'ship_to':{}");
            call(adapter, "passed", "release", "'of':'none','reason':'passed'");
            call(adapter, ORDER, "book", LINES + ",'dispatch_to':{}");
            assertThat(codeBytes(adapter, ORDER, "null")).isZero();

            install(adapter, "b", "a");
            assertThat(codeBytes(adapter, ORDER, "null")).isGreaterThan(63 << 10);
            assertThat(codeBytes(adapter, "passed", "null")).isGreaterThan(63 << 10);
            assertThat(codeBytes(adapter, "earlier", "null")).isZero();
            assertThat(codeBytes(adapter, ORDER, "''")).isZero();

            renew(adapter, "b-2");
            assertThat(codeBytes(adapter, ORDER, "null")).isZero();
        }
    }

    private static void call(TestAdapter adapter, String order, String operation, String fields) {
        assertThat(adapter.post(order, operation, order, fields, "Caller", CALLER, "Position", "a-1")
                        .status())
                .isEqualTo(200);
    }

    private static void install(TestAdapter adapter, String fence, String replaced) {
        adapter.post(
                "fence",
                "-",
                "'caller':'%s','fence':'%s','replaces':['%s'],'up_to':'z'".formatted(CALLER, fence, replaced));
    }

    private static void renew(TestAdapter adapter, String position) {
        adapter.post("leases", "-", "'leases':[{'caller':'%s','position':'%s'}]".formatted(CALLER, position));
    }

    private static int codeBytes(TestAdapter adapter, String order, String cursor) {
        TestAdapter.Reply reply = adapter.post(order, "lookup", "-", "'cursor':" + cursor);
        assertThat(reply.status()).isEqualTo(200);
        return String.join("", reply.body().findValuesAsString("decline_code")).length();
    }
}
