package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the archive needs of the machine, and what needs the archive. */
class ArchiveIT {
    @TempDir
    Path dir;

    @Test
    void archivingNeedsNoTemporaryFolder() throws Exception {
        String options = "-XX:TieredStopAtLevel=1 -Djava.io.tmpdir=" + Files.createFile(dir.resolve("no-folder"));
        try (var cluster = up(Map.of("LARKSPUR_JAVA_OPTS", options))) {
            JsonNode order = archiveAnOrder(cluster);

            assertThat(cluster.storefront(0).read(order)).isEqualTo(order);
        }
    }

    @Test
    void whileItIsAwayTheClusterStartsAndANewOrderIsListed() throws Exception {
        try (var cluster = up(Map.of())) {
            archiveAnOrder(cluster);
            cluster.run("down").succeeded();
            Path files;
            try (Stream<Path> archives = Files.list(archive())) {
                files = archives.findFirst().orElseThrow();
            }
            Files.move(files, dir.resolve("away"));

            cluster.run("up").succeeded();
            JsonNode order = cluster.storefront(0).place("ada", Basket.PLAIN);
            assertThat(cluster.storefront(0).list("ada"))
                    .extracting(listed -> listed.path("id"))
                    .containsExactly(order.path("id"));
        }
    }

    private TestCluster up(Map<String, String> variables) throws Exception {
        return TestCluster.up(
                dir.resolve("shop"),
                variables,
                "--nodes=1",
                "--shards=1",
                "--archive=" + archive(),
                "--archive-keeps-copies",
                "--archive-after=1s");
    }

    private JsonNode archiveAnOrder(TestCluster cluster) {
        Storefront shop = cluster.storefront(0);
        JsonNode order = shop.awaitField(shop.place("ada", Basket.PLAIN), "charge", "charged");
        await().atMost(Run.PATIENCE).until(() -> hasArchived(cluster, 1));
        return order;
    }

    static boolean hasArchived(TestCluster cluster, int orders) throws Exception {
        try (var metrics = cluster.url(0).resolve("/metrics").toURL().openStream()) {
            return new String(metrics.readAllBytes(), UTF_8).contains("larkspur_archive_orders_total " + orders + ".0");
        }
    }

    private Path archive() {
        return dir.resolve("archive");
    }
}
