package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.orders.RulesBench;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** A step learns of an order only from an event, so a trace that reaches its call has come through the events. */
class TracingTest {
    private static final String TRACE = "00-0123456789abcdef0123456789abcdef-00000000000000a1-01";
    private static final Duration UNTIL_STUCK = LoneNode.RETRY_BUDGET.multipliedBy(4);

    /** An operation that has none fails with a 500. */
    private final Map<String, String> results = new HashMap<>(Map.of(
            "authorize",
            "authorized",
            "reserve",
            "reserved",
            "book",
            "booked",
            "capture",
            "captured",
            "void",
            "voided",
            "release",
            "released",
            "unbook",
            "nothing"));

    private final List<HttpRequest> calls = new ArrayList<>();
    private final LoneNode node = new LoneNode(List.of(), Optional.empty(), this::provider);

    @Test
    void aTraceReachesEveryCallAndIsNotKeptAfterwards() {
        place(TRACE);
        node.run(Duration.ofSeconds(10));

        assertCalls(TRACE, "authorize", "reserve", "book", "capture");
        assertThat(node.rows()).noneMatch(row -> row.contains(HexFormat.of().formatHex(TRACE.getBytes(UTF_8))));
    }

    @Test
    void aTraceOutlastsRetriesAndAReplay() {
        results.remove("reserve");
        Order order = place(TRACE).getOrder();
        node.run(UNTIL_STUCK);
        results.put("reserve", "reserved");
        node.ask(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        node.run(Duration.ofSeconds(10));

        assertCalls(TRACE, "authorize", "reserve", "lookup", "book", "capture");
    }

    @Test
    void aTraceReachesTheUndosOfACancelledOrder() {
        results.remove("book");
        Order order = place(TRACE).getOrder();
        node.run(UNTIL_STUCK);
        node.ask(Request.newBuilder().setCancel(RulesBench.nameOf(order)));
        node.run(Duration.ofSeconds(10));

        assertThat(calls).extracting(HttpRequest::path).contains("/v1/release", "/v1/void");
        assertThat(calls).extracting(call -> call.headers().get("traceparent")).containsOnly(TRACE);
    }

    @Test
    void aRepeatIsTheSameOrderWhateverItsTrace() {
        Order order = place(TRACE).getOrder();

        for (String other : List.of(TRACE.replace("a1", "b2"), "")) {
            Reply again = place(other);
            assertThat(again.getRepeated()).isTrue();
            assertThat(again.getOrder().getId()).isEqualTo(order.getId());
        }
        node.run(Duration.ofSeconds(10));
        assertCalls(TRACE, "authorize", "reserve", "book", "capture");
    }

    @Test
    void anOrderWithoutATraceSendsNoHeader() {
        place("");
        node.run(Duration.ofSeconds(10));

        assertCalls(null, "authorize", "reserve", "book", "capture");
    }

    private void assertCalls(String trace, String... operations) {
        assertThat(calls.stream().map(TracingTest::operation).distinct()).containsExactly(operations);
        assertThat(calls).extracting(call -> call.headers().get("traceparent")).containsOnly(trace);
    }

    private Reply place(String trace) {
        var basket = Basket.newBuilder()
                .setCurrency("USD")
                .addLines(Line.newBuilder().setSku("TEAPOT").setQuantity(1).setUnitPrice(1));
        return node.ask(Request.newBuilder()
                .setPlace(PlaceOrder.newBuilder()
                        .setCustomer("ada")
                        .setIdempotencyKey("key")
                        .setPaymentToken("tok")
                        .setBasket(basket.build().toByteString())
                        .setTraceparent(trace)));
    }

    private HttpClient.Result provider(HttpRequest request) {
        if (request.method().equals("GET")) {
            return json(200, "{}");
        }
        calls.add(request);
        if (operation(request).equals("lookup")) {
            return json(200, "{\"verdicts\": []}");
        }
        String result = results.get(operation(request));
        return result == null
                ? json(500, "{}")
                : json(200, "{\"result\": \"" + result + "\", \"expires_at\": \"2027-01-12T12:00:00Z\"}");
    }

    private static String operation(HttpRequest request) {
        return request.path().substring("/v1/".length());
    }

    private static HttpResponse json(int status, String body) {
        return HttpResponse.of(status, "application/json", body.getBytes(UTF_8));
    }
}
