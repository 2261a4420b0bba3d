package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import larkspur.feed.Receiver;
import larkspur.transport.Trust;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a company's own tools get: spans, which the protocol's own classes read, and metrics. */
class TracesIT {
    private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final String STOREFRONT = "00f067aa0ba902b7";

    private final List<Span> spans = new CopyOnWriteArrayList<>();

    @Test
    void aSampledOrderIsOneTraceThroughEveryStepAndTheMetricsSayWhyOrdersFail(@TempDir Path dir) throws Exception {
        HttpServer collector = collector();
        try (Receiver receiver = new Receiver();
                TestCluster cluster = TestCluster.up(dir, "--shards=3")) {
            String endpoint =
                    "otlp-endpoint=http://127.0.0.1:" + collector.getAddress().getPort();
            cluster.run(
                            "settings",
                            endpoint,
                            "otlp-headers=authorization=Basic%20a+b=",
                            "feed=" + receiver.url(),
                            "feed-secret=" + Receiver.SECRET)
                    .succeeded();
            await().atMost(Run.PATIENCE).until(() -> {
                place(cluster, "00-" + "1".repeat(32) + "-" + STOREFRONT + "-01", "tok_1");
                return !receiver.events.isEmpty()
                        && spans.stream()
                                        .filter(span -> span.getName().endsWith("dispatch"))
                                        .count()
                                > 3;
            });

            JsonNode unsampled = place(cluster, "00-" + "2".repeat(32) + "-" + STOREFRONT + "-00", "tok_decline_1");
            cluster.storefront(0).awaitField(unsampled, "status", "rejected");
            cluster.warehouse().setFaults("[{\"fault\": \"refuse\", \"operation\": \"book\"}]");
            JsonNode order = place(cluster, "00-" + TRACE + "-" + STOREFRONT + "-01", "tok_secret");
            await().atMost(Run.PATIENCE).until(() -> names().contains("shipping book"));
            cluster.warehouse().setFaults("[]");
            await().atMost(Run.PATIENCE).until(() -> names().contains("shipping dispatch"));
            await().atMost(Run.PATIENCE).until(() -> names().contains("POST /v1/customers/{customer}/orders"));

            Span accept = trace().stream()
                    .filter(span -> span.getName().startsWith("POST"))
                    .findAny()
                    .orElseThrow();
            assertThat(HexFormat.of().formatHex(accept.getParentSpanId().toByteArray()))
                    .isEqualTo(STOREFRONT);
            assertThat(names())
                    .containsSubsequence(
                            "payment authorize", "stock reserve", "shipping book", "shipping book", "payment capture");
            assertThat(trace()).filteredOn(span -> !span.equals(accept)).allSatisfy(call -> {
                assertThat(call.getParentSpanId()).isEqualTo(accept.getSpanId());
                assertThat(call.toString()).contains(order.path("id").asString());
            });
            assertThat(trace()).anyMatch(span -> span.getStatus().getCode() == Status.StatusCode.STATUS_CODE_ERROR);
            assertThat(trace()).extracting(Span::getTraceState).containsOnly("shop=a b,dd=s:1");
            assertThat(spans).noneMatch(span -> span.getTraceId().byteAt(0) == 0x22);
            assertThat(spans.toString())
                    .contains("authorized")
                    .doesNotContain(
                            "tok_",
                            "High Street",
                            "shopper-ada",
                            cluster.file().path("storefront_key").asString());
            await().atMost(Run.PATIENCE)
                    .untilAsserted(() -> assertThat(receiver.events)
                            .filteredOn(event -> event.path("subject").equals(order.path("id")))
                            .isNotEmpty()
                            .allSatisfy(event -> {
                                assertThat(event.path("traceparent").asString())
                                        .contains(TRACE)
                                        .hasSize(55);
                                assertThat(event.path("tracestate").asString()).isEqualTo("shop=a b,dd=s:1");
                            }));

            await().atMost(Run.PATIENCE)
                    .untilAsserted(
                            () -> assertThat(metrics(cluster))
                                    .contains(
                                            "larkspur_orders_setbacks_total{reason=\"payment_declined\",status=\"rejected\"} 1.0"));
            assertThat(metrics(cluster).lines().filter(line -> line.matches("# HELP \\S+\\s*")))
                    .isEmpty();

            cluster.warehouse().setFaults("[{\"fault\": \"refuse\", \"operation\": \"reserve\"}]");
            cluster.storefront(0)
                    .change(place(cluster, "00-" + TRACE + "-" + STOREFRONT + "-01", "tok_1"), "cancel", "");
            await().atMost(Run.PATIENCE)
                    .untilAsserted(() -> assertThat(trace())
                            .filteredOn(span -> span.getName().equals("payment note"))
                            .anyMatch(span -> span.toString().contains("cancelled")));
            cluster.warehouse().setFaults("[]");

            collector.stop(0);
            cluster.storefront(0)
                    .awaitField(place(cluster, "00-" + TRACE + "-" + STOREFRONT + "-01", "tok_1"), "charge", "charged");
            await().atMost(Run.PATIENCE)
                    .untilAsserted(() -> assertThat(logs(cluster)).contains("Spans are being dropped"));
            assertThat(logs(cluster)).doesNotContain("io.opentelemetry");
            assertThat(metrics(cluster))
                    .containsPattern("spans_total\\{result=\"sent\"} [1-9]")
                    .containsPattern("spans_total\\{result=\"failed\"} [1-9]");
        } finally {
            collector.stop(0);
        }
    }

    private HttpServer collector() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/traces", exchange -> {
            try (exchange) {
                if ("Basic a+b=".equals(exchange.getRequestHeaders().getFirst("authorization"))) {
                    ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()).getResourceSpansList().stream()
                            .flatMap(resource -> resource.getScopeSpansList().stream())
                            .forEach(scope -> spans.addAll(scope.getSpansList()));
                }
                exchange.sendResponseHeaders(200, -1);
            }
        });
        server.start();
        return server;
    }

    private List<Span> trace() {
        return spans.stream()
                .filter(span -> HexFormat.of()
                        .formatHex(span.getTraceId().toByteArray())
                        .equals(TRACE))
                .toList();
    }

    private List<String> names() {
        return trace().stream().map(Span::getName).toList();
    }

    private static JsonNode place(TestCluster cluster, String traceparent, String token)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(cluster.url(0).resolve("/v1/customers/shopper-ada/orders"))
                .header(
                        "authorization",
                        "Bearer " + cluster.file().path("storefront_key").asString())
                .header("idempotency-key", UUID.randomUUID().toString())
                .header("traceparent", traceparent)
                .header("tracestate", "shop=a b, NOT VALID ,dd=s:1")
                .POST(HttpRequest.BodyPublishers.ofString("""
                        {"lines": [{"sku": "MUG", "quantity": 1, "unit_price": 900}], "currency": "USD", "payment_token": "%s",
                         "ship_to": {"name": "A", "line1": "1 High Street", "city": "Springfield", "country": "US"}}""".formatted(token)))
                .build();
        return Storefront.body(await().atMost(Run.PATIENCE).until(() -> send(request), Storefront::isDecided), 202);
    }

    private static String logs(TestCluster cluster) throws IOException {
        StringBuilder all = new StringBuilder();
        for (JsonNode node : cluster.file().path("nodes")) {
            all.append(Files.readString(Path.of(node.path("log").asString())));
        }
        return all.toString();
    }

    private static String metrics(TestCluster cluster) throws IOException, InterruptedException {
        StringBuilder all = new StringBuilder();
        for (int node = 0; node < TestCluster.NODES; node++) {
            URI url = cluster.url(node).resolve("/metrics");
            all.append(send(HttpRequest.newBuilder(url).build()).body());
        }
        return all.toString();
    }

    private static HttpResponse<String> send(HttpRequest request) throws IOException, InterruptedException {
        return Trust.SYSTEM.blockingClient().send(request, HttpResponse.BodyHandlers.ofString());
    }
}
