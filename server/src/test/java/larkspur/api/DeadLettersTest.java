package larkspur.api;

import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.assertProblem;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Causes;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.DeadLetterPage;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class DeadLettersTest {
    private final Rig rig = new Rig();

    @ParameterizedTest
    @CsvSource({"4, 0, 3", "0, 0, 1", "6, 0, 0", "2, 2, 2"})
    void pagesOverAllShardsWithNoGapRepeatOrEmptyPage(int first, int second, int third) {
        int[] counts = {first, second, third};
        park(counts);
        List<String> expected = new ArrayList<>();
        for (int shard = 0; shard < counts.length; shard++) {
            for (int n = 0; n < counts[shard]; n++) {
                expected.add(shard + "-" + n);
            }
        }
        for (int limit = 1; limit <= 8; limit++) {
            List<String> seen = new ArrayList<>();
            for (String cursor = ""; cursor != null; ) {
                JsonNode page = json(rig.get("/v1/dead-letters?limit=" + limit + "&cursor=" + cursor));
                assertThat(page.get("dead_letters").size())
                        .isEqualTo(Math.min(limit, expected.size() - seen.size()))
                        .isPositive();
                page.get("dead_letters")
                        .forEach(letter -> seen.add(letter.get("order").asString()));
                cursor = page.get("next_cursor").stringValue();
            }
            assertThat(seen).isEqualTo(expected);
        }
    }

    @Test
    void namesAShardThatIsDownAndListsTheOthers() {
        park(2, 1, 1);
        rig.cluster.down.add(1);
        JsonNode page = json(rig.get("/v1/dead-letters"));
        assertThat(page.findValuesAsString("order")).containsExactly("0-0", "0-1", "2-0");
        assertThat(page.get("unanswered_shards")).hasToString("[1]");
        assertThat(json(rig.get("/v1/dead-letters/causes")).get("unanswered_shards"))
                .hasToString("[1]");

        rig.cluster.down.addAll(List.of(0, 2));
        assertProblem(rig.get("/v1/dead-letters"), 503, "unavailable");
        assertProblem(rig.get("/v1/dead-letters/causes"), 503, "unavailable");
    }

    @Test
    void aFullPageDoesNotPassOverAShardThatIsDown() {
        park(2, 1, 1);
        rig.cluster.down.add(1);
        String cursor =
                json(rig.get("/v1/dead-letters?limit=2")).get("next_cursor").asString();
        rig.cluster.down.clear();
        assertThat(json(rig.get("/v1/dead-letters?cursor=" + cursor))
                        .at("/dead_letters/0/order")
                        .asString())
                .isEqualTo("1-0");
    }

    @Test
    void checksItsFilterAndCursor() {
        park(0, 0, 0);
        rig.get("/v1/dead-letters?service=Stock&reason=WAREHOUSE_UNAVAILABLE");
        assertThat(rig.cluster.asked.getLast().request().getReadDeadLetters().getFilter())
                .isEqualTo(DeadLetterFilter.newBuilder()
                        .setService("stock")
                        .setReason(Reason.WAREHOUSE_UNAVAILABLE)
                        .build());
        assertInvalid(rig.get("/v1/dead-letters?service=payments"), "service", "intake, payment, stock, shipping");
        assertInvalid(rig.get("/v1/dead-letters?reason=no_reason"), "reason", "payment_unavailable");
        for (String cursor : List.of("x", "0", "3_", "-1_", "0_*")) {
            assertInvalid(rig.get("/v1/dead-letters?cursor=" + cursor), "cursor", "next_cursor");
        }
    }

    @Test
    void showsOneWithItsOrder() {
        rig.post(Rig.ORDERS, Rig.PLACING, Rig.ORDER);
        Order.Builder order =
                FakeCluster.order(rig.cluster.asked.getFirst().request().getPlace());
        rig.cluster.reply((_, request) -> request.hasRead()
                ? Reply.newBuilder().setOrder(order)
                : Reply.newBuilder()
                        .setDeadLetters(DeadLetterPage.newBuilder()
                                .addAllDeadLetters(
                                        request.getReadDeadLetters()
                                                        .getOrder()
                                                        .getId()
                                                        .equals("o1")
                                                ? List.of(letter("o1"))
                                                : List.of())));

        JsonNode shown = json(rig.get("/v1/dead-letters/payment~alice~o1"));

        assertThat(shown.at("/dead_letter/id").asString()).isEqualTo("payment~alice~o1");
        assertThat(shown.at("/order/total").asLong()).isEqualTo(3998);
        assertThat(rig.cluster.asked)
                .extracting(FakeCluster.Asked::shard)
                .containsOnly(rig.cluster.asked.getFirst().shard());
        assertProblem(rig.get("/v1/dead-letters/payment~alice~o2"), 404, "not_found");
        assertProblem(rig.get("/v1/dead-letters/~alice~o1"), 404, "not_found");
    }

    @Test
    void sumsCausesAndPreviewsAJobWithoutStartingIt() {
        rig.cluster.reply((shard, _) -> Reply.newBuilder()
                .setCauses(Causes.newBuilder()
                        .addCauses(Causes.Cause.newBuilder()
                                .setService(shard == 0 ? "stock" : "payment")
                                .setReason(Reason.PROCESSING_ERROR)
                                .setCount(shard + 2))));
        JsonNode counted = json(rig.get("/v1/dead-letters/causes"));
        assertThat(counted).isEqualTo(json("""
                {"total": 9, "unanswered_shards": [], "causes": [{"service": "payment", "reason": "processing_error", "count": 7},
                                        {"service": "stock", "reason": "processing_error", "count": 2}]}"""));
        for (String flag : List.of("dry_run=true", "dry_run", "dry_run=TRUE")) {
            JsonNode preview = json(rig.post("/v1/cancellations?" + flag, Rig.OPERATOR, "{}"));
            assertThat(preview.get("matched").asLong()).isEqualTo(9);
            assertThat(preview.get("causes")).isEqualTo(counted.get("causes"));
        }
        assertThat(rig.cluster.asked).allMatch(asked -> asked.request().hasCountDeadLetters());
    }

    private void park(int... counts) {
        rig.cluster.reply((shard, request) -> {
            ListDeadLetters list = request.getReadDeadLetters();
            DeadLetterPage.Builder page = DeadLetterPage.newBuilder();
            int next = list.getCursor().isEmpty() ? 0 : list.getCursor().byteAt(1);
            while (next < counts[shard] && page.getDeadLettersCount() < list.getLimit()) {
                page.addDeadLetters(letter(shard + "-" + next++));
            }
            if (next < counts[shard]) {
                page.setNextCursor(ByteString.copyFrom(new byte[] {-1, (byte) next}));
            }
            return Reply.newBuilder().setDeadLetters(page);
        });
    }

    private static DeadLetter letter(String order) {
        return DeadLetter.newBuilder()
                .setService("payment")
                .setOrder(OrderName.newBuilder().setCustomer("alice").setId(order))
                .setReason(Reason.PAYMENT_UNAVAILABLE)
                .setError("503")
                .setParkedAt(FakeCluster.NOW_MILLIS)
                .build();
    }
}
