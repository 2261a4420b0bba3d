package larkspur.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The adapter keeps bookings for a warehouse that ships whatever it books. */
class KeptJobsTest {
    private static final String BOOKING =
            "'lines':[{'sku':'TEAPOT-1','quantity':1}],'dispatch_to':{'postal_code':'%s'}";
    private static final String NO_FIELDS = "'memo':null";

    private final ExampleWarehouse warehouse = new ExampleWarehouse();
    private final Postgres postgres = new Postgres();
    private final String url = postgres.createDatabase();
    private final TestAdapter adapter = new TestAdapter(warehouse, url);

    KeptJobsTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        adapter.close();
        postgres.close();
    }

    @Test
    void theWarehouseGetsTheJobOnceWithItsDispatchAndTheAdapterForgetsTheAddress() throws IOException {
        assertThat(book().field("awaits")).isEqualTo("dispatch");
        assertThat(shipped()).isEmpty();
        assertThat(postgres.dump(url)).contains("SW1A");

        TestAdapter.Reply dispatched = adapter.post("dispatch", "first", NO_FIELDS);
        assertThat(dispatched.summary()).isEqualTo("dispatched");
        assertThat(dispatched.field("tracking_number")).isEqualTo("T-first");
        assertThat(adapter.post("dispatch", "second", NO_FIELDS).body()).isEqualTo(dispatched.body());
        assertThat(shipped()).containsExactly("first");
        assertThat(postgres.dump(url)).doesNotContain("SW1A");
    }

    @Test
    void anAddressThatTheWarehouseTurnsDownIsFoundAtTheBooking() {
        assertThat(adapter.post("book", "parcel", BOOKING.formatted("00000")).summary())
                .isEqualTo("undeliverable");
        assertThat(adapter.post("dispatch", "first", NO_FIELDS).summary()).isEqualTo("nothing");
    }

    @Test
    void aDispatchThatWasCalledOffIsMadeAgainAndOneWhoseAnswerWasLostIsNot() {
        book();
        warehouse.startsFail = Optional.of(ProviderFailure.Kind.UNAVAILABLE);
        assertThat(adapter.post("dispatch", "first", NO_FIELDS).summary()).isEqualTo("500");
        assertThat(adapter.post("dispatch", "rival", NO_FIELDS).summary()).isEqualTo("blocked");
        assertThat(adapter.post("unbook", "early", "'of':'parcel'").summary()).isEqualTo("500");
        assertThat(adapter.closeKey("early")).isEqualTo("closed");
        assertThat(adapter.closeKey("first")).isEqualTo("closed");

        warehouse.startsFail = Optional.empty();
        warehouse.losesAnswersAt = Optional.of(Instant.EPOCH);
        assertThat(adapter.post("dispatch", "second", NO_FIELDS).summary()).isEqualTo("500");
        assertThat(adapter.closeKey("second")).isEqualTo("dispatched");
        assertThat(shipped()).containsExactly("second");
    }

    @Test
    void aSlowDispatchThatIsCalledOffAsItEndsLeavesTheJobForTheNext() {
        book();
        warehouse.beforeStart = () -> {
            warehouse.cancelsFail = Optional.of(ProviderFailure.Kind.UNAVAILABLE);
            adapter.closeKey("slow");
            warehouse.cancelsFail = Optional.empty();
        };
        assertThat(adapter.post("dispatch", "slow", NO_FIELDS).summary()).isEqualTo("blocked");
        warehouse.beforeStart = () -> {};

        assertThat(adapter.post("dispatch", "next", NO_FIELDS).summary()).isEqualTo("dispatched");
        assertThat(shipped()).containsExactly("next");
    }

    @Test
    void aJobThatAnEarlierReleaseHasDeletedTooSoonLeavesOnADispatchThatRepeatsIt() {
        book();
        new JobTable(adapter.database).deleteAllOf(TestAdapter.ORDER);

        assertThat(adapter.post("dispatch", "whole", BOOKING.formatted("SW1A")).summary())
                .isEqualTo("dispatched");
    }

    @Test
    void aDatabaseThatHasLostTheDispatchShipsNothingAgain() throws IOException {
        book();
        postgres.dump(url);
        adapter.post("dispatch", "first", NO_FIELDS);
        postgres.restore(url);

        assertThat(adapter.post("dispatch", "second", NO_FIELDS).summary()).isEqualTo("dispatched");
        assertThat(shipped()).containsExactly("first");
    }

    @Test
    void aJobThatTheDatabaseHasLostLeavesOnceOnADispatchThatRepeatsIt() throws IOException {
        postgres.dump(url);
        book();
        postgres.restore(url);

        assertThat(adapter.post("dispatch", "bare", NO_FIELDS).summary()).isEqualTo("nothing");
        assertThat(adapter.post("dispatch", "whole", BOOKING.formatted("SW1A")).summary())
                .isEqualTo("dispatched");
        postgres.restore(url);
        assertThat(adapter.post("dispatch", "again", BOOKING.formatted("SW1A")).summary())
                .isEqualTo("dispatched");
        assertThat(shipped()).containsExactly("whole");
        assertThat(postgres.dump(url)).doesNotContain("SW1A");
    }

    @Test
    void aJobThatWasUndoneDoesNotLeaveOnADispatchThatRepeatsIt() {
        book();
        adapter.post("unbook", "undo", "'of':'parcel'");

        assertThat(adapter.post("dispatch", "whole", BOOKING.formatted("SW1A")).summary())
                .isEqualTo("nothing");
    }

    @Test
    void aLookUpShowsTheReservationAndTheDispatchThatTheDatabaseHasLost() throws IOException {
        postgres.dump(url);
        adapter.post("reserve", "units", "'lines':[]");
        book();
        adapter.post("dispatch", TestAdapter.ORDER + "-dispatch-try1", NO_FIELDS);
        postgres.restore(url);

        assertThat(adapter.post("lookup", "none", NO_FIELDS).body().findValuesAsString("result"))
                .containsExactly("reserved", "dispatched");
    }

    @Test
    void aLongLookUpComesInPagesToANodeThatAsksForThem() {
        var _ = adapter.database.query("""
                WITH tries AS (SELECT 'try' || n AS key, n FROM generate_series(1, 5000) n ORDER BY n),
                decided AS (INSERT INTO keys (key, order_id, state, operation, verdict)
                    SELECT key, 'ord_1', 'decided', 'check', '{"result": "in_stock"}' FROM tries WHERE n % 2 = 0)
                INSERT INTO calls (order_id, customer, key, operation) SELECT 'ord_1', 'ada', key, 'check' FROM tries""", _ -> true);
        JsonNode whole = adapter.post("lookup", "none", NO_FIELDS).body();

        List<JsonNode> pages = new ArrayList<>();
        for (String cursor = "";
                cursor != null;
                cursor = pages.getLast().path("next_cursor").stringValue(null)) {
            pages.add(
                    adapter.post("lookup", "none", "'cursor':'" + cursor + "'").body());
        }

        assertThat(pages).hasSizeGreaterThan(4);
        for (String list : List.of("verdicts", "unanswered")) {
            assertThat(pages.stream()
                            .flatMap(page -> page.path(list).valueStream())
                            .toList())
                    .hasSize(2500)
                    .isEqualTo(whole.path(list).valueStream().toList());
        }
    }

    @Test
    void aBookingThatIsClosedOrBlockedLeavesNoAddress() throws IOException {
        warehouse.beforeDraft = () -> adapter.closeKey("parcel");
        assertThat(book().summary()).isEqualTo("blocked");
        warehouse.beforeDraft = () -> {};
        adapter.post("book", "second", BOOKING.formatted("12345"));
        assertThat(adapter.post("book", "third", BOOKING.formatted("SW1A")).summary())
                .isEqualTo("blocked");

        assertThat(postgres.dump(url)).doesNotContain("SW1A");
    }

    @Test
    void anErasureRemovesAJobThatWasNeverDispatchedAndOtherNotesDoNot() throws IOException {
        book();
        adapter.post("unbook", "shipment", "'of':'unused','reason':'shipment'");
        assertThat(postgres.dump(url)).contains("SW1A");

        assertThat(adapter.post("unbook", "erasure", "'of':'unused','reason':'erased'")
                        .summary())
                .isEqualTo("nothing");
        assertThat(postgres.dump(url)).doesNotContain("SW1A");
    }

    @Test
    void noGoodsLeaveForAnOrderWhoseUndoHasWonTheRace() {
        for (int round = 0; round < 30; round++) {
            String order = "ord_race" + round;
            adapter.post(order, "book", order + "-book", BOOKING.formatted("SW1A"));
            var undo = CompletableFuture.supplyAsync(
                    () -> adapter.post(order, "unbook", order + "-unbook", "'of':'" + order + "-book'"));
            String dispatch = adapter.post(order, "dispatch", order, NO_FIELDS).summary();

            assertThat(undo.join().summary()).isNotEqualTo("nothing");
            boolean undone = undo.join().summary().equals("unbooked");
            assertThat(dispatch).isIn("dispatched", "nothing");
            assertThat(shipped().contains(order)).as(order).isEqualTo(dispatch.equals("dispatched") && !undone);
        }
    }

    @Test
    void anUndoDoesNotDenyGoodsWhoseDispatchHasNoVerdictYet() {
        book();
        warehouse.losesAnswersAt = Optional.of(Instant.EPOCH);
        adapter.post("dispatch", "first", NO_FIELDS);
        // As release 0.6.0 leaves it if it is killed after deleting the job, and before storing the verdict.
        new JobTable(adapter.database).deleteAllOf(TestAdapter.ORDER);

        assertThat(adapter.post("unbook", "early", "'of':'parcel'").summary()).isEqualTo("500");
        assertThat(adapter.closeKey("early")).isEqualTo("closed");
        assertThat(adapter.closeKey("first")).isEqualTo("dispatched");
        assertThat(adapter.post("unbook", "late", "'of':'parcel'").summary()).isEqualTo("unbooked");
        assertThat(shipped()).isEmpty();
    }

    private TestAdapter.Reply book() {
        return adapter.post("book", "parcel", BOOKING.formatted("SW1A"));
    }

    private List<String> shipped() {
        return warehouse.jobs.keySet().stream()
                .filter(job -> warehouse.jobs.get(job).equals("started"))
                .toList();
    }
}
