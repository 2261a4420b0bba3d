package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.platform.Loop;
import larkspur.providers.Abilities;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.json.JsonMapper;

/** The shoppers and providers of a {@link Rehearsal}. They take the common turns of a sale, so that the compiler expects each. */
final class WarmUpTraffic {
    static final String KEY = "rehearsal-storefront";
    private static final String JSON = "application/json";
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(150);
    private static final int CUSTOMERS = 2000;
    private static final int ON_SALE = 10;
    private static final int SOLD_OUT = 0;
    private static final Map<String, List<String>> YES_AND_NO = Map.of(
            "/v1/authorize", List.of("authorized", "declined"),
            "/v1/check", List.of("in_stock", "out_of_stock"),
            "/v1/reserve", List.of("reserved", "out_of_stock"),
            "/v1/book", List.of("booked", "undeliverable"),
            "/v1/dispatch", List.of("dispatched"),
            "/v1/capture", List.of("captured"),
            "/v1/void", List.of("voided"),
            "/v1/release", List.of("released"));

    static final HttpResponse DECLARATION = HttpResponse.of(
            200, JSON, JsonMapper.shared().writeValueAsBytes(Map.of("id", "rehearsal", "abilities", Abilities.all())));

    private final Loop loop;
    private final RandomGenerator random;
    private int confirmed;
    private int leader;

    WarmUpTraffic(Loop loop, RandomGenerator random) {
        this.loop = loop;
        this.random = random;
    }

    /** The orders that a shopper has seen confirmed. */
    int confirmed() {
        return confirmed;
    }

    /** Most requests go to this node from now on. */
    void follow(int node) {
        leader = node;
    }

    void provide(Exchange exchange) {
        if (exchange.request().path().equals("/v1/fence")) {
            // The request names the fence as the answer must.
            exchange.respond(HttpResponse.of(200, JSON, exchange.request().body()));
            return;
        }
        if (exchange.request().path().equals("/v1/leases")) {
            // The rehearsal's cluster starts only once, so it needs no lease.
            exchange.respond(HttpResponse.of(404, JSON, "{}".getBytes(UTF_8)));
            return;
        }
        if (exchange.request().path().equals("/v1/adapter")) {
            exchange.respond(DECLARATION);
            return;
        }
        if (exchange.request().path().equals("/v1/lookup")) {
            exchange.respond(HttpResponse.of(200, JSON, "{\"verdicts\":[],\"unanswered\":[]}".getBytes(UTF_8)));
            return;
        }
        List<String> results = YES_AND_NO.getOrDefault(exchange.request().path(), List.of("blocked"));
        boolean no = results.contains("out_of_stock")
                ? new String(exchange.request().body(), UTF_8).contains("SKU-" + SOLD_OUT + '"')
                : random.nextInt(20) == 0;
        String result = no ? results.getLast() : results.getFirst();
        String detail = switch (result) {
            case "authorized" ->
                ",\"expires_at\":\"" + Instant.now().plus(Duration.ofDays(7)).truncatedTo(ChronoUnit.MILLIS)
                        + "\",\"payment_reference\":\"p" + random.nextInt() + '"';
            case "declined" -> ",\"decline_code\":\"insufficient_funds\"";
            case "booked" -> ",\"awaits\":\"dispatch\",\"tracking_number\":\"T" + random.nextInt() + '"';
            default -> "";
        };
        String body = "{\"key\":\"k\",\"result\":\"" + result + '"' + detail + '}';
        loop.schedule(
                Duration.ofMillis(random.nextInt(20)),
                () -> exchange.respond(HttpResponse.of(200, JSON, body.getBytes(UTF_8))));
    }

    /** One shopper, who places an order, watches it settle and starts again. */
    void shop(List<HttpClient> nodes) {
        String orders = "/v1/customers/c" + random.nextInt(CUSTOMERS) + "/orders";
        Headers headers = Headers.of("authorization", "Bearer " + KEY, "content-type", JSON)
                .with("idempotency-key", Long.toHexString(random.nextLong()));
        HttpRequest order = HttpRequest.post(orders, headers, basket().getBytes(UTF_8));
        if (random.nextInt(20) == 0) {
            send(nodes, order, _ -> {});
        }
        send(nodes, order, placed -> {
            String location = placed.headers().get("location");
            watch(nodes, location == null ? orders : location);
            if (random.nextInt(3) == 0) {
                send(nodes, get(orders + "?limit=20"), _ -> {});
            }
        });
    }

    private void watch(List<HttpClient> nodes, String order) {
        send(nodes, get(order), seen -> {
            String text = seen.text();
            if (text.contains("\"status\":\"pending\"")) {
                loop.schedule(PAUSE, () -> watch(nodes, order));
            } else {
                confirmed += text.contains("\"status\":\"confirmed\"") ? 1 : 0;
                shop(nodes);
            }
        });
    }

    private String basket() {
        String lines = IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(_ -> "{\"sku\":\"SKU-%d\",\"quantity\":1,\"unit_price\":%d}"
                        .formatted(
                                random.nextInt(random.nextBoolean() ? ON_SALE : 1_000_000), random.nextInt(1, 20_000)))
                .collect(Collectors.joining(","));
        return """
            {"lines":[%s],"currency":"USD","payment_token":"tok_%x","ship_to":{"name":"%s",\
            "line1":"%d High Street","city":"Springfield","postal_code":"12345","country":"US"}}""".formatted(
                lines, random.nextLong(), random.nextInt(10) == 0 ? "Zoë Shopper" : "A. Shopper", random.nextInt(999));
    }

    private static HttpRequest get(String target) {
        return HttpRequest.get(target, Headers.of("authorization", "Bearer " + KEY));
    }

    private void send(List<HttpClient> nodes, HttpRequest request, Consumer<HttpResponse> then) {
        nodes.get(random.nextInt(6) == 0 ? random.nextInt(nodes.size()) : leader)
                .send(request, PATIENCE, result -> {
                    if (result instanceof HttpResponse response) {
                        then.accept(response);
                    } else {
                        loop.schedule(PAUSE, () -> send(nodes, request, then));
                    }
                });
    }
}
