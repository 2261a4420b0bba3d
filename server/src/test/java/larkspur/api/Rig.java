package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import larkspur.platform.Loop;
import larkspur.testkit.Simulation;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The API on a simulated loop, without sockets. Every answer of a route is checked against the OpenAPI description. */
final class Rig {
    static final Headers STOREFRONT = Headers.of("authorization", "Bearer shop-key");
    static final Headers OPERATOR = Headers.of("authorization", "Bearer ops-key");
    static final Headers PLACING = STOREFRONT.with("idempotency-key", "k1").with("content-type", "application/json");
    static final List<String> TOKEN_KEYS = List.of("a".repeat(64), "b".repeat(32));
    static final Instant NOW = Instant.parse("2027-01-05T09:30:00Z");
    static final String ORDERS = "/v1/customers/alice/orders";
    static final String ORDER = """
            {"lines": [{"sku": "TEAPOT-1", "quantity": 2, "unit_price": 1999}], "currency": "USD", "payment_token": "tok_123",
             "ship_to": {"name": "Zoë 🌸", "line1": "1 High Street", "city": "Springfield", "postal_code": "12345", "country": "US"}}""";

    final Simulation simulation = new Simulation(1);
    final FakeCluster cluster = new FakeCluster(simulation.loop());
    final HttpApi api = newApi(simulation.loop(), cluster);
    Duration took = Duration.ZERO;

    static HttpApi newApi(Loop loop, Cluster cluster) {
        return new HttpApi(
                loop,
                cluster,
                new Keys(List.of("shop-key", "next-shop-key"), List.of("ops-key", "next-ops-key"), TOKEN_KEYS),
                InstantSource.fixed(NOW),
                new SplittableRandom(1),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    }

    static JsonNode json(String text) {
        return JsonMapper.shared().readTree(text);
    }

    static JsonNode json(HttpResponse response) {
        return json(response.text());
    }

    static void assertProblem(HttpResponse response, int status, String code) {
        assertThat(response.status()).as(response.text()).isEqualTo(status);
        assertThat(response.headers().get("content-type")).isEqualTo("application/problem+json");
        assertThat(json(response).required("code").asString()).isEqualTo(code);
        assertThat(json(response).required("type").asString()).isEqualTo("urn:larkspur:problem:" + code);
    }

    static void assertInvalid(HttpResponse response, String field, String cause) {
        assertProblem(response, 400, "invalid_request");
        assertThat(json(response).required("field").asString()).isEqualTo(field);
        assertThat(json(response).required("detail").asString())
                .startsWith(field)
                .contains(cause);
    }

    HttpResponse get(String target) {
        return send(HttpRequest.get(target, OPERATOR));
    }

    HttpResponse post(String target, Headers headers, String body) {
        return send(HttpRequest.post(target, headers, body.getBytes(UTF_8)));
    }

    /** Sends all at one moment, and returns the statuses once all are answered. */
    List<Integer> statusesOf(List<HttpRequest> requests) {
        List<HttpResponse> responses = new ArrayList<>();
        simulation
                .loop()
                .execute(() -> requests.forEach(request -> api.handle(new RecordedExchange(request, responses))));
        simulation.runUntil(() -> responses.size() == requests.size(), Duration.ofMinutes(1));
        return responses.stream().map(HttpResponse::status).toList();
    }

    HttpResponse send(HttpRequest request) {
        List<HttpResponse> responses = new ArrayList<>();
        simulation.loop().execute(() -> api.handle(new RecordedExchange(request, responses)));
        took = simulation.runUntil(() -> !responses.isEmpty(), Duration.ofMinutes(1));
        simulation.runFor(FakeCluster.TIMEOUT.multipliedBy(2));
        assertThat(responses).hasSize(1);
        HttpResponse response = responses.getFirst();
        Segments path = new Segments(request.path().replace("%", "%25"));
        api.routes().stream()
                .filter(route -> route.method().equals(request.method()) && route.matches(path))
                .findFirst()
                .ifPresent(route -> OpenApi.check(OpenApi.operation(route), response));
        return response;
    }
}
