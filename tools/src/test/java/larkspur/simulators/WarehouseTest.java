package larkspur.simulators;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.transport.Headers;
import org.junit.jupiter.api.Test;

class WarehouseTest {
    private final Rig warehouse = new Rig(Provider.WAREHOUSE);

    @Test
    void reservesAllLinesOrNone() {
        warehouse.put("/sim/stock/A", "{'units':3}");
        warehouse.put("/sim/stock/B", "{'units':0}");
        assertThat(reserve("r1", line("A", 1), line("B", 1))).isEqualTo("out_of_stock");
        assertThat(reserve("r2", line("A", 2), line("A", 2))).isEqualTo("out_of_stock");
        assertThat(units("A")).isEqualTo("3");
        assertThat(reserve("r3", line("A", 2), line("UNLIMITED", 1_000_000), line("A", 1)))
                .isEqualTo("reserved");
        assertThat(units("A")).isEqualTo("0");
        assertThat(units("UNLIMITED")).isEqualTo("null");
    }

    @Test
    void releasesUnitsOnce() {
        warehouse.settings("'guard':false");
        warehouse.put("/sim/stock/A", "{'units':5}");
        reserve("r", line("A", 2));
        reserve("r", line("A", 2));
        reserve("again", line("A", 2));
        assertThat(units("A")).isEqualTo("1");
        assertThat(warehouse.undo("release", "u1", "r").result()).isEqualTo("released");
        assertThat(warehouse.undo("release", "u2", "r").result()).isEqualTo("nothing");
        assertThat(units("A")).isEqualTo("3");
    }

    @Test
    void aCallThatWouldExecuteAfterItsDeadlineIsBlockedForGood() {
        warehouse.headers =
                Headers.of("execute-before", Rig.START.plusSeconds(5).toString());
        assertThat(reserve("in time", line("A", 1))).isEqualTo("reserved");
        warehouse.faults("{'fault':'late'}");
        book("arrives in time", "12345");
        warehouse.faults("");
        warehouse.pass(40);
        assertThat(reserve("arrives late", line("A", 1))).isEqualTo("blocked");
        warehouse.headers = Headers.NONE;
        assertThat(book("arrives in time", "12345").result()).isEqualTo("blocked");
        assertThat(warehouse.lookup().verdicts()).containsExactly("in time reserved");
    }

    @Test
    void booksAndUnbooks() {
        warehouse.settings("'guard':false");
        String tracking = book("b", "12345").body().get("tracking_number").asString();
        assertThat(book("b", "12345").body().get("tracking_number").asString()).isEqualTo(tracking);
        assertThat(book("again", "12345").body().get("tracking_number").asString())
                .isNotEqualTo(tracking);
        assertThat(book("far", "00000").result()).isEqualTo("undeliverable");
        assertThat(warehouse.undo("release", "u0", "b").result()).isEqualTo("nothing");
        assertThat(warehouse.undo("unbook", "u1", "b").result()).isEqualTo("unbooked");
        assertThat(warehouse.undo("unbook", "u2", "b").result()).isEqualTo("nothing");
        assertThat(warehouse.executed("book")).isEqualTo(2);
    }

    @Test
    void recordsStockBeingSetBesideTheCalls() {
        warehouse.put("/sim/stock/tea%20pot+1", "{'units':1}");
        reserve("r", line("tea pot+1", 1));
        warehouse.put("/sim/stock/tea%20pot+1", "{'units':null}");
        assertThat(warehouse.column("seq")).containsExactly("2");
        assertThat(warehouse.get("/sim/stock-ledger").lines())
                .containsExactly(
                        Rig.json("{'v':1,'seq':1,'sku':'tea pot+1','units':1,'set_at':'2027-01-05T09:30:00.000000Z'}"),
                        Rig.json(
                                "{'v':1,'seq':3,'sku':'tea pot+1','units':null,'set_at':'2027-01-05T09:30:00.000000Z'}"));
    }

    @Test
    void keepsStockAndReservationsOverARestart() {
        warehouse.put("/sim/stock/A", "{'units':5}");
        warehouse.put("/sim/stock/B", "{'units':5}");
        warehouse.put("/sim/stock/B", "{'units':null}");
        reserve("r", line("A", 2));
        warehouse.restart();
        assertThat(units("A")).isEqualTo("3");
        assertThat(units("B")).isEqualTo("null");
        warehouse.undo("release", "u", "r");
        assertThat(units("A")).isEqualTo("5");
    }

    @Test
    void matchesAnUndoByTheSkuThatItsOrderReserved() {
        reserve("r", line("A", 1), line("SALE-1", 1));
        warehouse.faults("{'fault':'refuse','match':'SALE'}");
        assertThat(warehouse.undo("release", "u", "r").status()).isEqualTo(503);
        assertThat(warehouse
                        .call("release", "o2", "u2", "'customer':'c1','of':'x'")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void refusesLinesThatWouldAddStock() {
        warehouse.faults("{'fault':'refuse','match':'Z'}");
        for (String lines : new String[] {line("A", -1), "null", "{'quantity':1}", "{'sku':'A'}", ""}) {
            assertThat(warehouse
                            .call("reserve", "o1", "r", "'customer':'c1','lines':[" + lines + "]")
                            .status())
                    .as(lines)
                    .isEqualTo(400);
        }
    }

    private String reserve(String key, String... lines) {
        return warehouse
                .call("reserve", "o1", key, "'customer':'c1','lines':[" + String.join(",", lines) + "]")
                .result();
    }

    private Rig.Sent book(String key, String postalCode) {
        return warehouse.call(
                "book",
                "o1",
                key,
                "'customer':'c1','lines':[" + line("A", 1) + "],'ship_to':{'postal_code':'" + postalCode + "'}");
    }

    private static String line(String sku, int quantity) {
        return "{'sku':'" + sku + "','quantity':" + quantity + "}";
    }

    private String units(String sku) {
        return warehouse.get("/sim/stock/" + sku).body().get("units").toString();
    }
}
