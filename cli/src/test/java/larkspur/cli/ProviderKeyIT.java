package larkspur.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ProviderKeyIT {
    private static final String KEY = "the-adapters-secret";

    @TempDir
    Path dir;

    @Test
    void anOrderWaitsWhileTheAdapterRefusesTheKeyAndNoKeyIsStoredOrShown() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            Storefront shop = cluster.storefront(0);
            shop.awaitField(shop.place("ada", Storefront.Basket.PLAIN), "charge", "charged");
            makePaymentDemandTheKey(cluster);
            // A node that starts does not wait for an adapter that was already refusing it.
            shop.awaitField(shop.place("bob", Storefront.Basket.PLAIN), "reason", "payment_unavailable");
            await().atMost(Run.PATIENCE)
                    .pollDelay(Duration.ofSeconds(3))
                    .until(() -> cluster.run("status").out().contains("CRITICAL"));
            cluster.kill(0);

            Process wrong = cluster.startByHand(0, Map.of(), word -> word, "--payment-key=not-" + KEY);
            cluster.awaitReady(0);
            JsonNode order = shop.place("ada", Storefront.Basket.PLAIN);
            shop.awaitField(order, "reason", "payment_unavailable");
            assertThat(cluster.payment().executed(order)).isEmpty();
            assertThat(Path.of(cluster.node(0).path("log").asString()))
                    .content()
                    .contains("answers 401");
            assertThat(cluster.run("status").out()).doesNotContain(KEY);
            wrong.destroyForcibly().waitFor();

            // The new address is checked before the node starts, which needs the key too.
            cluster.startByHand(
                    0,
                    Map.of(),
                    word -> word.replace("payment-url=http://127.0.0.1", "payment-url=http://localhost"),
                    "--payment-key=" + KEY);
            cluster.awaitReady(0);
            shop.awaitField(order, "charge", "charged");
            assertThat(cluster.payment().executed(order)).containsExactly("authorize", "capture");
            assertThat(cluster.run("settings").succeeded().out()).doesNotContain(KEY);
        }
        try (Stream<Path> files = Files.walk(dir)) {
            assertThat(files.filter(Files::isRegularFile))
                    .allSatisfy(file -> assertThat(
                                    Files.readString(file, ISO_8859_1).contains(KEY))
                            .isFalse());
        }
    }

    private static void makePaymentDemandTheKey(TestCluster cluster) throws Exception {
        JsonNode payment = cluster.file().path("simulators").path(0);
        cluster.kill("payment");
        Stream<String> command = payment.path("command").valueStream().skip(1).map(JsonNode::asString);
        Run.command(Stream.concat(command, Stream.of("--provider-key=former," + KEY))
                        .toArray(String[]::new))
                .redirectErrorStream(true)
                .redirectOutput(Path.of(payment.path("log").asString()).toFile())
                .start();
        await().atMost(Run.PATIENCE)
                .until(() -> Api.isOk(cluster.payment().url().resolve("/healthz")));
    }
}
