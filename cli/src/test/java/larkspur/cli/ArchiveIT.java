package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.archive.ObjectStore;
import larkspur.archive.SecondCopies;
import larkspur.archive.StoreAddress;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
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

    @Test
    void withoutABackupItSaysWhyNothingIsArchived() throws Exception {
        try (var cluster = TestCluster.up(
                dir.resolve("shop"), "--nodes=1", "--shards=1", "--archive=" + archive(), "--archive-after=1s")) {
            Storefront shop = cluster.storefront(0);
            shop.awaitField(shop.place("ada", Basket.PLAIN), "charge", "charged");
            await().during(Duration.ofSeconds(4)).atMost(Run.PATIENCE).until(() -> hasArchived(cluster, 0));
            assertThat(cluster.run("status").out()).contains("Nothing is archived", "archive-keeps-copies=true");

            cluster.run("settings", "archive-keeps-copies=true").succeeded();
            await().atMost(Run.PATIENCE).until(() -> hasArchived(cluster, 1));
        }
    }

    @Test
    void aFolderThatHasTheSecondCopiesGivesBackLostFilesAndLosesErasedData() throws Exception {
        Path backup = Files.createDirectory(dir.resolve("backup"));
        loseFilesAndErase(StoreAddress.ofFolder(backup.toString()), Map.of());
    }

    /** {@code server/with-seaweedfs} starts the store and sets the variables. */
    @Test
    @EnabledIfEnvironmentVariable(named = "S3_ENDPOINT", matches = ".+")
    void soDoesABucket() throws Exception {
        var bucket = new StoreAddress(
                "s3://" + System.getenv("S3_BUCKET") + "/second-copies",
                System.getenv("S3_ENDPOINT"),
                "us-east-1",
                System.getenv("S3_ACCESS_KEY"),
                System.getenv("S3_SECRET_KEY"));
        loseFilesAndErase(
                bucket,
                Map.of(
                        "LARKSPUR_BACKUP_ENDPOINT", bucket.endpoint(),
                        "LARKSPUR_BACKUP_ACCESS_KEY", bucket.accessKey(),
                        "LARKSPUR_BACKUP_SECRET_KEY", bucket.secretKey()));
    }

    private void loseFilesAndErase(StoreAddress backup, Map<String, String> variables) throws Exception {
        try (var cluster = TestCluster.up(
                dir.resolve("shop"),
                variables,
                "--nodes=1",
                "--shards=1",
                "--archive=" + archive(),
                "--backup=" + backup.place(),
                "--archive-after=1s",
                "--erase-within=1m")) {
            JsonNode order = archiveAnOrder(cluster);
            Path orders = Disks.find(archive(), "*/orders/**.zst").getFirst();
            byte[] sound = Files.readAllBytes(orders);
            Files.write(orders, Arrays.copyOf(sound, sound.length - 1));
            Path index = Disks.find(archive(), "*/index/**.zst").getFirst();
            Files.delete(index);

            assertThat(cluster.storefront(0).read(order)).isEqualTo(order);
            await().atMost(Run.PATIENCE)
                    .until(() -> Files.exists(index) && Arrays.equals(sound, Files.readAllBytes(orders)));

            String copy = SecondCopies.FOLDER + archive().relativize(orders);
            ObjectStore store = backup.open();
            assertThat(store.list("archive-copy")).contains(copy);
            Storefront.body(ErasureIT.operatorAt(cluster, 0).post("/v1/customers/ada/erase", "any", ""), 202);
            await().atMost(Run.PATIENCE)
                    .until(() -> Files.notExists(orders)
                            && !store.list("archive-copy").contains(copy));
            assertThat(store.list(copy.replace(".zst", ""))).isNotEmpty();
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
