package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Predicate;
import larkspur.transport.Trust;
import tools.jackson.databind.JsonNode;

/** Places and reads orders through one node, as docs/api.md tells a storefront to. */
final class Storefront {
    /** An order of two units of one SKU. */
    record Basket(String sku, String paymentToken, String postalCode) {
        static final Basket PLAIN = new Basket("TEAPOT-1", "tok_123", "12345");

        String json() {
            return """
                    {"lines": [{"sku": "%s", "quantity": 2, "unit_price": 1999}], "currency": "USD", "payment_token": "%s",
                     "ship_to": {"name": "A. Shopper", "line1": "1 High Street", "city": "Springfield",
                                 "postal_code": "%s", "country": "US"}}""".formatted(sku, paymentToken, postalCode);
        }
    }

    private final URI node;
    private final String key;
    private final Trust trust;
    private final HttpClient http;

    Storefront(URI node, String key, Trust trust) {
        this(node, key, trust, HttpClient.Version.HTTP_1_1);
    }

    private Storefront(URI node, String key, Trust trust, HttpClient.Version version) {
        this.trust = trust;
        this.node = node;
        this.key = key;
        http = HttpClient.newBuilder()
                .version(version)
                .sslContext(trust.jdkContext())
                .build();
    }

    Storefront over(HttpClient.Version version) {
        var storefront = new Storefront(node, key, trust, version);
        // The JDK's client reaches cleartext HTTP/2 only by upgrading a first request.
        storefront.send(request("/healthz"));
        return storefront;
    }

    JsonNode place(String customer, Basket basket) {
        return body(place(customer, UUID.randomUUID().toString(), basket), 202);
    }

    HttpResponse<String> place(String customer, String idempotencyKey, Basket basket) {
        return post("/v1/customers/" + customer + "/orders", idempotencyKey, basket.json());
    }

    /** Cancels or refunds, always under the same key. */
    void change(JsonNode order, String route, String json) {
        body(post(path(order) + "/" + route, route, json), 202);
    }

    /** The same, but only one try. Returns its status. */
    int tryChange(JsonNode order, String route, String json) throws IOException, InterruptedException {
        return http.send(posting(path(order) + "/" + route, route, json).build(), BodyHandlers.discarding())
                .statusCode();
    }

    HttpResponse<String> post(String path, String idempotencyKey, String json) {
        return send(posting(path, idempotencyKey, json));
    }

    private HttpRequest.Builder posting(String path, String idempotencyKey, String json) {
        return request(path)
                .header("Idempotency-Key", idempotencyKey)
                .header("Content-Type", "application/json")
                .POST(BodyPublishers.ofString(json));
    }

    JsonNode read(JsonNode order) {
        return get(path(order));
    }

    JsonNode list(String customer) {
        return get("/v1/customers/" + customer + "/orders").path("orders");
    }

    /** One read that waits for a version after this one. */
    JsonNode next(JsonNode order, Duration wait) {
        return get("%s?after_version=%s&wait=%sms".formatted(path(order), order.path("version"), wait.toMillis()));
    }

    /** Reads an order until a field has this value. A charged order changes once more when it is dispatched, so a wait for the charge waits for that too. */
    JsonNode awaitField(JsonNode order, String field, String value) {
        Predicate<JsonNode> reached = seen -> seen.path(field).asString("").equals(value)
                && !(value.equals("charged") && seen.has("awaits_dispatch"));
        return await().atMost(Run.PATIENCE).pollDelay(Duration.ZERO).until(() -> read(order), reached);
    }

    static JsonNode body(HttpResponse<String> answer, int status) {
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(status);
        return Json.MAPPER.readTree(answer.body());
    }

    private JsonNode get(String path) {
        return body(send(request(path)), 200);
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(node.resolve(path))
                .timeout(Run.PATIENCE)
                .header("Authorization", "Bearer " + key);
    }

    /** Sends again while the answer is "no decision", as it can be during an election. */
    private HttpResponse<String> send(HttpRequest.Builder request) {
        var answer = await().atMost(Run.PATIENCE)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(100))
                .until(() -> http.send(request.build(), BodyHandlers.ofString()), Storefront::isDecided);
        assertThat(answer.version()).isEqualTo(http.version());
        return answer;
    }

    static boolean isDecided(HttpResponse<String> answer) {
        return answer.statusCode() != 503
                || Json.MAPPER.readTree(answer.body()).path("code").asString().endsWith("_full");
    }

    static String path(JsonNode order) {
        return "/v1/customers/%s/orders/%s"
                .formatted(order.path("customer").asString(), order.path("id").asString());
    }
}
