package larkspur.api;

import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.assertProblem;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.OrderSearch;
import larkspur.intake.v1.Reply;
import larkspur.spi.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchingTest {
    private static final OrderRef REACHED = OrderRef.of("reseller", 1000);

    private final Rig rig = new Rig();

    @ParameterizedTest
    @CsvSource({
        "2027-01-12T09:30:00Z, 2027-01-12T09:30:00Z",
        "2027-01-12, 2027-01-12T00:00:00Z",
        "2027-01-12T09:30:00%2B01:00, 2027-01-12T08:30:00Z",
        "2027-01-12T09:30:00.5+01:00, 2027-01-12T08:30:00.5Z",
        "2027-01-12%2009:30:00-01:00, 2027-01-12T10:30:00Z",
        "2027-01-12T09:30:00.000001Z, 2027-01-12T09:30:00.001Z"
    })
    void aSpanTakesTimesAsPeopleAndLibrariesWriteThem(String sent, Instant meant) {
        rig.cluster.reply((_, request) -> nothingIn(request.getSearch()));

        assertThat(json(rig.get("/v1/orders?accepted_from=" + sent)))
                .isEqualTo(json("{\"orders\": [], \"next_cursor\": null}"));
        assertThat(lastSearch().getSpan().getFrom()).isEqualTo(meant.toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({
        "accepted_from=yesterday, accepted_from, a time like",
        "accepted_from=1799746200, accepted_from, a time like",
        "accepted_before=2027-01-12T09:30:00, accepted_before, a time like",
        "accepted_before=2027-02-30, accepted_before, a time like",
        "accepted_from=2027-01-12&accepted_before=2027-01-11, accepted_before, earlier",
        "limit=1001, limit, 1 to 1000"
    })
    void aBadSpanIsRefusedByName(String query, String field, String cause) {
        assertInvalid(rig.get("/v1/orders?" + query), field, cause);
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void aCursorThatWasCutShortIsRefused() {

        String cursor = new SearchCursor(REACHED.key(), 20).text();

        assertThat(SearchCursor.parse(cursor).from()).isEqualTo(REACHED.key());
        for (int length = 1; length < cursor.length(); length++) {
            assertProblem(rig.get("/v1/orders?cursor=" + cursor.substring(0, length)), 400, "invalid_request");
        }
    }

    @ParameterizedTest
    @CsvSource({"7, true", "1001, false"})
    void aSearchByIdSkipsTheOtherOrdersOfACustomerWhoHasMany(long stamp, boolean mayFollow) {
        OrderRef wanted = OrderRef.of("reseller", stamp);
        rig.cluster.reply((_, request) -> request.getSearch().getFrom().size() == Short.BYTES
                ? nothingIn(request.getSearch()).setSearchedTo(REACHED.key())
                : nothingIn(request.getSearch()));

        assertProblem(rig.get("/v1/orders/" + wanted.id()), 404, "not_found");
        assertThat(lastSearch().getFrom())
                .isEqualTo(mayFollow ? wanted.key() : Bytes.after(OrderRef.prefixOf("reseller")));
    }

    @Test
    void aShardThatDoesNotAnswerIsNeverTakenForAnEmptyOne() {
        rig.cluster.shards = (_, _) -> Cluster.Undecided.UNAVAILABLE;

        assertProblem(rig.get("/v1/orders/" + REACHED.id()), 503, "unavailable");
        assertProblem(rig.get("/v1/orders"), 503, "unavailable");
    }

    private OrderSearch lastSearch() {
        return rig.cluster.asked.getLast().request().getSearch();
    }

    private static Reply.Builder nothingIn(OrderSearch search) {
        return Reply.newBuilder()
                .setOrders(OrderPage.getDefaultInstance())
                .setSearchedTo(OrderKeys.startOf(search.getEndBucket()));
    }
}
