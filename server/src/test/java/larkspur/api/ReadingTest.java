package larkspur.api;

import static larkspur.api.Rig.ORDERS;
import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.assertProblem;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.orders.HistoryEntries;
import larkspur.intake.v1.HistoryEntry;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class ReadingTest {
    private final Rig rig = new Rig();
    private Order.Builder order;

    @BeforeEach
    void placeAnOrder() {
        rig.post(
                ORDERS,
                Rig.PLACING,
                Rig.ORDER.replace("\"city\"", "\"line2\": \"Flat 3\", \"region\": \"IL\", \"city\""));
        order = FakeCluster.order(lastRequest().getPlace());
        rig.cluster.reply((_, _) -> Reply.newBuilder().setOrder(order));
    }

    @Test
    void showsWhyAndUntilWhenAnOrderWaits() {
        order.setStatus(Status.REPLAYING)
                .setStep(Step.STOCK)
                .setReason(Reason.WAREHOUSE_UNAVAILABLE)
                .setNextAttemptAt(FakeCluster.NOW_MILLIS + 1500);
        for (int outcome = 0; HistoryEntry.Outcome.forNumber(outcome) != null; outcome++) {
            order.addHistory(HistoryEntries.entry(Step.PAYMENT, outcome, 7));
        }

        JsonNode shown = json(rig.get(ORDERS + "/o1"));

        assertThat(lastRequest().getRead().getOrder().getId()).isEqualTo("o1");
        assertThat(shown.get("reason").asString()).isEqualTo("warehouse_unavailable");
        assertThat(shown.get("next_attempt_at").asString()).isEqualTo("2027-01-05T09:30:01.500Z");
        assertThat(shown.at("/ship_to/line2").asString()).isEqualTo("Flat 3");
        assertThat(shown.at("/history/0"))
                .isEqualTo(json(
                        "{\"step\": \"payment\", \"outcome\": \"authorized\", \"at\": \"2027-01-05T09:30:00.007Z\"}"));
    }

    @Test
    void aKeyThatIsRemovedWhileItsReadWaitsIsShownNothing() {
        rig.cluster.latency = Duration.ofSeconds(20);
        var exchange = new RecordedExchange(HttpRequest.get(ORDERS + "/o1?after_version=3&wait=60s", Rig.STOREFRONT));
        rig.simulation.loop().execute(() -> {
            rig.api.handle(exchange);
            assertThat(exchange.responses()).isEmpty();
            rig.api.replaceKeys(AcceptedKeys.of(Keys.of("next-shop-key", "ops-key")));
        });
        rig.simulation.runUntil(() -> !exchange.responses().isEmpty(), Duration.ofMinutes(2));

        Rig.assertProblem(exchange.responses().getFirst(), 401, "unauthorized");
    }

    @Test
    void aNodeThatLosesTouchWhileAReadWaitsShowsNothing() {
        var freshness = new AtomicReference<>(AcceptedKeys.Freshness.FRESH);
        Keys keys = Keys.of("shop-key", "ops-key");
        rig.cluster.latency = Duration.ofSeconds(20);
        var exchange = new RecordedExchange(HttpRequest.get(ORDERS + "/o1?after_version=3&wait=60s", Rig.STOREFRONT));
        rig.simulation.loop().execute(() -> {
            rig.api.replaceKeys(new AcceptedKeys(
                    keys.storefront(),
                    keys.operator(),
                    keys.token(),
                    StaffSettings.NONE,
                    List.of(),
                    Optional::empty,
                    freshness::get));
            rig.api.handle(exchange);
            assertThat(exchange.responses()).isEmpty();
            freshness.set(AcceptedKeys.Freshness.CUT_OFF);
        });
        rig.simulation.runUntil(() -> !exchange.responses().isEmpty(), Duration.ofMinutes(2));

        Rig.assertProblem(exchange.responses().getFirst(), 503, "unavailable");
    }

    @ParameterizedTest
    @CsvSource({"20s, 20000", "500ms, 500", "20, 20000", "1.5S, 1500", "1m, 60000", "0, 0", "'', 0"})
    void passesTheWaitOn(String wait, long millis) {
        rig.get(ORDERS + "/o1?after_version=3&wait=" + wait);
        assertThat(lastRequest().getRead().getAfterVersion()).isEqualTo(3);
        assertThat(rig.cluster.asked.getLast().patience()).isEqualTo(Duration.ofMillis(millis));
    }

    @ParameterizedTest
    @CsvSource({
        "/o1?wait=61s, wait, up to 60s",
        "/o1?wait=-1, wait, up to 60s",
        "/o1?wait=soon, wait, such as 20s",
        "/o1?after_version=99999999999999999999, after_version, whole number",
        "/o1?afterVersion=1, afterVersion, 'after_version, wait'",
        "/%zz, path, hexadecimal",
        "?limit=0, limit, from 1 to 100",
        "?limit=101, limit, from 1 to 100",
        "?limit=1&limit=2, limit, twice",
        "?cursor=%, cursor, hexadecimal"
    })
    void refusesBadParameters(String rest, String field, String cause) {
        assertInvalid(rig.get(ORDERS + rest), field, cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7             | "7"             | 304
            7             | W/"7"           | 304
            7             | "5", "7"        | 304
            7             | *               | 304
            7             | "6"             | 200
            7             | "17"            | 200
            7             | 7               | 200
            4398046511111 | "7"             | 200
            4398046511111 | "4398046511111" | 304
            """)
    void leavesOutAnOrderWhoseVersionTheCallerHas(long version, String tags, int status) {
        order.setVersion(version);

        HttpResponse answer = rig.send(HttpRequest.get(ORDERS + "/o1", Rig.STOREFRONT.with("if-none-match", tags)));

        assertThat(answer.status()).isEqualTo(status);
        assertThat(answer.headers().get("etag")).isEqualTo("\"" + version + "\"");
        assertThat(answer.body().length == 0).isEqualTo(status == 304);
    }

    @Test
    void listsPageByPage() {
        rig.cluster.reply((_, request) -> switch (request.getList().getCursor()) {
            case "" ->
                Reply.newBuilder()
                        .setOrders(OrderPage.newBuilder().addOrders(order).setNextCursor("o1"));
            case "o1" -> Reply.newBuilder().setOrders(OrderPage.getDefaultInstance());
            case String _ -> Reply.newBuilder().setRefusal(Refusal.BAD_CURSOR);
        });
        JsonNode first = json(rig.get(ORDERS + "?limit=&cursor="));
        assertThat(lastRequest().getList())
                .isEqualTo(ListOrders.newBuilder()
                        .setCustomer("alice")
                        .setLimit(20)
                        .build());
        assertThat(first.at("/orders/0/id").asString()).isEqualTo("o1");
        assertThat(json(rig.get(
                        ORDERS + "?limit=100&cursor=" + first.get("next_cursor").asString())))
                .isEqualTo(json("{\"orders\": [], \"next_cursor\": null}"));
        assertInvalid(rig.get(ORDERS + "?cursor=x"), "cursor", "next_cursor");
    }

    @ParameterizedTest
    @CsvSource({"/o1, false,", "/o1, true, 2", "?limit=5, false,", "?limit=5, true, 2"})
    void aReadIsAnsweredAndOnlyABusyNodeAsksForAPause(String target, boolean busy, String pause) {
        rig.cluster.reply((_, request) -> request.hasList()
                ? Reply.newBuilder().setOrders(OrderPage.newBuilder().addOrders(order))
                : Reply.newBuilder().setOrder(order));
        var _ = rig.simulation.loop().load();
        rig.simulation.setSaturated(busy);
        rig.simulation.runFor(Duration.ofSeconds(3));

        HttpResponse response = rig.get(ORDERS + target);

        assertThat(response.status()).isEqualTo(200);
        assertThat(response.headers().get("retry-after")).isEqualTo(pause);
    }

    @Test
    void neverSaysNotFoundWhenItIsNotSure() {
        rig.cluster.down.addAll(ClusterEndpoints.upTo(3));
        assertProblem(rig.get(ORDERS + "/o1"), 503, "unavailable");
    }

    @Test
    void replaysAndCancelsOneOrder() {
        assertThat(rig.post(ORDERS + "/o1/replay", Rig.OPERATOR, "").status()).isEqualTo(202);
        assertThat(lastRequest().getReplay().getId()).isEqualTo("o1");
        assertThat(rig.post(ORDERS + "/o1/cancel", Rig.OPERATOR, "").status()).isEqualTo(202);
        assertThat(lastRequest().getCancel().getCustomer()).isEqualTo("alice");
    }

    @Test
    void aReplayTakesANewPaymentTokenAndNothingElse() {
        String replay = ORDERS + "/o1/replay";
        assertThat(rig.post(replay, Rig.OPERATOR, "{\"payment_token\": \"tok_2\"}")
                        .status())
                .isEqualTo(202);
        assertThat(lastRequest().getPaymentToken()).isEqualTo("tok_2");
        assertThat(rig.post(replay, Rig.OPERATOR.with("content-type", "text/plain"), "{ }")
                        .status())
                .isEqualTo(202);
        assertThat(lastRequest().getPaymentToken()).isEmpty();
        assertProblem(rig.post(replay, Rig.OPERATOR, "{\"token\": \"tok_2\"}"), 400, "invalid_request");
        assertProblem(rig.post(replay, Rig.OPERATOR, "{\"payment_token\": \"\"}"), 400, "invalid_request");
    }

    private Request lastRequest() {
        return rig.cluster.asked.getLast().request();
    }
}
