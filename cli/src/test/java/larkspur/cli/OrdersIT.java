package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Every way in which an order settles, on three nodes, checked against the ledgers. */
@Execution(ExecutionMode.SAME_THREAD) // The tests share one cluster.
class OrdersIT {
    private static TestCluster cluster;
    private static Storefront shop;

    @BeforeAll
    static void up(@TempDir Path dir) throws Exception {
        cluster = TestCluster.up(dir, Map.of("LARKSPUR_LOG_LEVEL", "DEBUG"), "--drill-poison-customer=poisoned");
        shop = cluster.storefront(0);
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(HttpClient.Version.class)
    void anOrderPlacedThroughAnyNodeIsSeenThroughAllAndChargedOnce(HttpClient.Version version) throws Exception {
        // One customer, so that two of the three nodes must forward.
        String customer = "alice-" + version;
        for (int node = 0; node < TestCluster.NODES; node++) {
            JsonNode order = cluster.storefront(node).over(version).place(customer, Basket.PLAIN);

            for (int other = 0; other < TestCluster.NODES; other++) {
                Storefront reader = cluster.storefront(other).over(version);
                assertThat(reader.read(order).path("total").asInt()).isEqualTo(3998);
                assertThat(reader.list(customer)).hasSize(node + 1);
                assertThat(reader.list(customer).path(0).path("id")).isEqualTo(order.path("id"));
            }
            JsonNode settled = shop.awaitField(order, "charge", "charged");
            assertThat(settled.path("status").asString()).isEqualTo("confirmed");
            assertThat(settled.path("tracking_number").stringValue()).isNotBlank();
            assertThat(cluster.payment().executed(order)).containsExactly("authorize", "capture");
            assertThat(cluster.warehouse().executed(order)).containsExactly("reserve", "book", "dispatch");
        }
    }

    @Test
    void aKeyMakesOneOrderThroughAnyNode() {
        JsonNode order = Storefront.body(shop.place("bob", "basket-7", Basket.PLAIN), 202);

        var again = cluster.storefront(1).place("bob", "basket-7", Basket.PLAIN);
        var changed = cluster.storefront(2).place("bob", "basket-7", new Basket("KETTLE-1", "tok_123", "12345"));

        assertThat(Storefront.body(again, 202).path("id")).isEqualTo(order.path("id"));
        assertThat(again.headers().firstValue("Idempotent-Replayed")).hasValue("true");
        assertThat(Storefront.body(changed, 422).path("code").asString()).isEqualTo("key_reused");
        assertThat(shop.list("bob")).hasSize(1);
    }

    @Test
    void aReadWaitsForAChange() throws Exception {
        cluster.payment().setFaults("[{\"fault\": \"refuse\", \"match\": \"tok_held_up\"}]");
        JsonNode placed = shop.place("carol", new Basket("TEAPOT-1", "tok_held_up", "12345"));
        JsonNode waiting = shop.awaitField(placed, "reason", "payment_unavailable");
        assertThat(waiting.path("status").asString()).isEqualTo("pending");

        var change = CompletableFuture.supplyAsync(() -> cluster.storefront(1).next(waiting, Duration.ofSeconds(60)));
        cluster.payment().setFaults("[]");

        assertThat(change.get().path("version").asLong())
                .isGreaterThan(waiting.path("version").asLong());
        JsonNode settled = shop.awaitField(placed, "charge", "charged");
        assertThat(shop.next(settled, Duration.ofMillis(200))).isEqualTo(settled);
    }

    @Test
    void aDeclinedOrderMovesNothing() throws Exception {
        JsonNode order = rejected(new Basket("TEAPOT-1", "tok_decline_1", "12345"), "payment_declined");

        assertThat(cluster.payment().executed(order)).isEmpty();
        assertThat(cluster.warehouse().executed(order)).isEmpty();
    }

    @Test
    void aSoldOutOrderReleasesItsHold() throws Exception {
        cluster.warehouse().setStock("LAST-ONE", 1);

        JsonNode order = rejected(new Basket("LAST-ONE", "tok_123", "12345"), "out_of_stock");

        assertThat(cluster.payment().executed(order)).containsExactly("authorize", "void");
        assertThat(cluster.warehouse().executed(order)).isEmpty();
        assertThat(cluster.warehouse().stock("LAST-ONE")).isEqualTo(1);
    }

    @Test
    void anUndeliverableOrderIsWhollyUndone() throws Exception {
        cluster.warehouse().setStock("VASE-1", 5);

        JsonNode order = rejected(new Basket("VASE-1", "tok_123", "00000"), "undeliverable");

        await().atMost(Run.PATIENCE)
                .untilAsserted(
                        () -> assertThat(cluster.warehouse().executed(order)).containsExactly("reserve", "release"));
        assertThat(cluster.payment().executed(order)).containsExactly("authorize", "void");
        assertThat(cluster.warehouse().stock("VASE-1")).isEqualTo(5);
    }

    /** The payment tokens all hold one word. Logs are at DEBUG, and hold the other tests' orders too. */
    @Test
    void noTokenOrKeyIsInAnyAnswerLogOrMetric() throws Exception {
        String storefrontKey = cluster.file().path("storefront_key").asString();
        String operatorKey = cluster.file().path("operator_key").asString();
        String good = new Basket("TEAPOT-1", "tok_sesame", "12345").json();
        List<String> seen = new ArrayList<>();

        JsonNode charged = shop.place("erin", new Basket("TEAPOT-1", "tok_sesame", "12345"));
        JsonNode stuck = shop.place("poisoned", new Basket("TEAPOT-1", "tok_sesame", "12345"));
        seen.addAll(List.of(charged.toString(), stuck.toString()));
        seen.add(shop.awaitField(charged, "charge", "charged").toString());
        seen.add(shop.awaitField(stuck, "status", "stuck").toString());
        seen.add(rejected(new Basket("TEAPOT-1", "tok_decline_sesame", "12345"), "payment_declined")
                .toString());
        for (String body : List.of(
                good,
                good.replace("tok_sesame", "tok_sesame_2"),
                good.replace("\"tok_sesame\"", "tok_sesame"),
                good.replace("\"tok_sesame\"", "[\"tok_sesame\"]"),
                good.replace("tok_sesame", "tok_sesame".repeat(500)),
                good.replace("tok_sesame", "tok_sesame\n"),
                good.replace("payment_token", "paymentToken"),
                good.substring(0, good.indexOf("sesame") + 6))) {
            seen.add(ask("/v1/customers/erin/orders", storefrontKey, body));
        }
        String letter =
                cluster.api().get("/v1/dead-letters").at("/dead_letters/0/id").stringValue();
        for (String key : List.of(operatorKey, storefrontKey, "wrong_sesame")) {
            for (String path : List.of(
                    "/v1/customers/erin/orders",
                    "/v1/dead-letters",
                    "/v1/dead-letters/" + Api.escape(letter),
                    "/v1/actions",
                    "/v1/cluster",
                    "/v1/nodes",
                    "/v1/topology",
                    "/metrics")) {
                seen.add(ask(path, key, ""));
            }
        }
        try (var logs = Files.list(cluster.dir().resolve("logs"))) {
            for (Path log : logs.toList()) {
                seen.add(Files.readString(log));
            }
        }

        String all = String.join("\n", seen);
        assertThat(all).contains("key_reused", "unauthorized", "forbidden", "# TYPE", " DEBUG ", letter);
        for (String secret : List.of(
                "sesame",
                "tok_123",
                storefrontKey,
                operatorKey,
                cluster.file().path("token_key").asString(),
                cluster.file().path("cluster_secret").asString())) {
            assertThat(all.lines()).filteredOn(line -> line.contains(secret)).isEmpty();
        }
    }

    /** Every node's headers and body. With a body it is a POST. */
    private static String ask(String path, String key, String body) throws Exception {
        var answers = new StringBuilder();
        for (int node = 0; node < TestCluster.NODES; node++) {
            var request = HttpRequest.newBuilder(cluster.url(node).resolve(path))
                    .method(body.isEmpty() ? "GET" : "POST", BodyPublishers.ofString(body))
                    .headers(
                            "Authorization",
                            "Bearer " + key,
                            "Idempotency-Key",
                            "one",
                            "Content-Type",
                            "application/json");
            var answer = cluster.trust().blockingClient().send(request.build(), BodyHandlers.ofString());
            answers.append(answer.headers().map()).append(answer.body());
        }
        return answers.toString();
    }

    private static JsonNode rejected(Basket basket, String reason) {
        JsonNode order =
                shop.awaitField(shop.awaitField(shop.place("dave", basket), "status", "rejected"), "hold", "none");
        assertThat(order.path("reason").asString()).isEqualTo(reason);
        assertThat(order.path("charge").asString()).isEqualTo("uncharged");
        return order;
    }
}
