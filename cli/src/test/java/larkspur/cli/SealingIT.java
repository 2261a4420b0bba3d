package larkspur.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import larkspur.cli.Storefront.Basket;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real nodes that seal at every checkpoint, which a purge brings on twice a minute. */
class SealingIT {
    private static final Map<String, String> SEALING =
            Map.of("LARKSPUR_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Dlarkspur.cutBytes=500");

    /** No four of its letters occur elsewhere, so LZ4 leaves it whole. */
    private static final String ADAS_CODE = "qZxJvKwYpB";

    @TempDir
    private Path dir;

    @Test
    void sealedOrdersAreListedRepeatedRefundedExportedErasedAndRepaired() throws Exception {
        try (var cluster = TestCluster.up(dir, SEALING, "--shards=1", "--warm-up=0s", "--erase-within=1m")) {
            Storefront shop = cluster.storefront(0);
            JsonNode adas = charged(shop, "ada", "key", new Basket("TEAPOT-1", "tok_123", ADAS_CODE));
            List<JsonNode> bobs = IntStream.range(0, 15)
                    .mapToObj(serial -> charged(shop, "bob", "key-" + serial, Basket.PLAIN))
                    .toList();
            eventually(() -> {
                assertThat(filesWith(ADAS_CODE, "**/sealed-*.sst")).hasSize(TestCluster.NODES);
                assertThat(sealedOn(0)).isEqualTo(sealedOn(1)).isEqualTo(sealedOn(2));
            });

            assertThat(shop.list("bob")).containsExactlyElementsOf(bobs.reversed());
            assertThat(Storefront.body(shop.place("bob", "key-3", Basket.PLAIN), 202))
                    .isEqualTo(bobs.get(3));
            assertThat(cluster.run(
                                    "export",
                                    "--accepted-from="
                                            + bobs.get(5).path("accepted_at").asString())
                            .succeeded()
                            .out()
                            .lines())
                    .hasSize(10);
            shop.change(bobs.getFirst(), "refunds", "{}");
            JsonNode refunded = shop.awaitField(bobs.getFirst(), "amount_refunded", "3998");
            Storefront.body(ErasureIT.operatorAt(cluster, 1).post("/v1/customers/ada/erase", "any", ""), 202);
            eventually(() -> assertThat(filesWith(ADAS_CODE, "**")).isEmpty());

            Path lost = Disks.find(cluster.dataDir(2), "**/sealed-*.sst").getFirst();
            cluster.kill(2);
            Files.delete(lost);
            cluster.startByHand(2, SEALING);
            eventually(() -> assertThat(sealedOn(2)).isEqualTo(sealedOn(0)));
            cluster.awaitReady(2);
            assertThat(Path.of(cluster.node(2).path("log").asString()))
                    .content()
                    .contains(lost.getFileName() + " is missing");
            cluster.kill(0);
            assertThat(cluster.storefront(2).read(refunded)).isEqualTo(refunded);
            assertThat(cluster.storefront(2).read(adas).path("ship_to").isNull())
                    .isTrue();
        }
    }

    private static JsonNode charged(Storefront shop, String customer, String key, Basket basket) {
        return shop.awaitField(Storefront.body(shop.place(customer, key, basket), 202), "charge", "charged");
    }

    private List<Path> sealedOn(int node) throws IOException {
        return Disks.find(dir.resolve("data/node-" + node), "stores/*/rows/sealed-*.sst").stream()
                .map(Path::getFileName)
                .sorted()
                .toList();
    }

    private List<Path> filesWith(String text, String pattern) throws IOException {
        return Disks.find(dir, "data/node-*/" + pattern).stream()
                .filter(file -> Files.isRegularFile(file) && textOf(file).contains(text))
                .toList();
    }

    private static String textOf(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A file may go while the folders are read. */
    private static void eventually(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(5))
                .pollInterval(Duration.ofSeconds(1))
                .ignoreExceptionsMatching(e -> e instanceof NoSuchFileException || e instanceof UncheckedIOException)
                .untilAsserted(assertion);
    }
}
