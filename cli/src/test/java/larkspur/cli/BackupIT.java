package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real nodes lose their disks, and come back from the continuous backup. */
class BackupIT {
    @TempDir
    private Path dir;

    @TempDir
    private Path elsewhere;

    @Test
    void aFolderRestoresOntoFewerNodesAndThenOntoMore() throws Exception {
        loseEveryDiskTwice(elsewhere.toString(), Map.of());
    }

    /** {@code server/with-seaweedfs} starts the store and sets the variables. */
    @Test
    @EnabledIfEnvironmentVariable(named = "S3_ENDPOINT", matches = ".+")
    void aBucketRestoresOntoFewerNodesAndThenOntoMore() throws Exception {
        loseEveryDiskTwice(
                "s3://" + System.getenv("S3_BUCKET") + "/backup",
                Map.of(
                        "LARKSPUR_BACKUP_ENDPOINT", System.getenv("S3_ENDPOINT"),
                        "LARKSPUR_BACKUP_ACCESS_KEY", System.getenv("S3_ACCESS_KEY"),
                        "LARKSPUR_BACKUP_SECRET_KEY", System.getenv("S3_SECRET_KEY")));
    }

    @Test
    void theSecretAndTheStoreAreEnoughAndDamageIsRefusedByName() throws Exception {
        String from = "--from=" + elsewhere.resolve("backup");
        String config = "--config=" + dir.resolve("secrets.properties");
        String newDir = "--dir=" + elsewhere.resolve("shop");
        try (var cluster = TestCluster.up(
                dir,
                "--nodes=1",
                "--shards=2",
                "--warm-up=0s",
                "--backup=" + elsewhere.resolve("backup"),
                "--backup-wait")) {
            List<JsonNode> orders = place(cluster, 0);
            cluster.run("restore", from).failedWith("nothing was restored", "node-0");
            cluster.run("down").succeeded();
            assertThat(Run.larkspur("restore", from, newDir).err()).contains("secrets.properties");
            Run.larkspur("restore", from, newDir, "--cluster-secret=" + "x".repeat(32))
                    .failedWith("another --cluster-secret");
            assertThat(Run.larkspur("restore", from, newDir, config).succeeded().out())
                    .contains("has no backup until");

            String[] oneFolder = {"restore", from, config, "--id=0", "--nodes=1", "--data-dir=" + cluster.dataDir(0)};
            Run.larkspur(oneFolder).failedWith("holds a node's data");
            Disks.delete(cluster.dataDir(0));
            Path part = Disks.find(elsewhere, "backup/*/orders-1/**/part-0").getFirst();
            byte[] sound = Files.readAllBytes(part);
            Files.write(part, Arrays.copyOf(sound, sound.length - 1));
            Path copy = part.resolveSibling("part-0.copy");
            Files.delete(copy);
            Run.larkspur(oneFolder).failedWith(elsewhere.resolve("backup").relativize(part) + " is damaged");
            Files.write(copy, sound);
            assertThat(Run.larkspur(oneFolder).succeeded().out()).contains("has no backup unless");

            requireRecovered(cluster, orders);
        }
    }

    @Test
    void aRestoreBringsBackTheSettingsAndTheArchiveUnlessItIsDetached() throws Exception {
        Path backup = elsewhere.resolve("backup");
        Path archive = Files.createDirectory(elsewhere.resolve("archive"));
        try (var cluster = TestCluster.up(
                dir,
                "--nodes=1",
                "--shards=1",
                "--warm-up=0s",
                "--backup=" + backup,
                "--backup-wait",
                "--backlog-limit=777")) {
            cluster.run("settings", "archive=" + archive, "archive-after=1s", "backlog-limit=888")
                    .succeeded();
            List<JsonNode> orders = place(cluster, 0);
            await().atMost(Run.PATIENCE).until(() -> ArchiveIT.hasArchived(cluster, orders.size()));
            cluster.run("down").succeeded();

            assertThat(cluster.run("restore", "--from=" + backup).succeeded().out())
                    .contains("with the archive " + archive);
            requireRecovered(cluster, orders);
            assertThat(cluster.run("settings").succeeded().out()).contains(archive.toString(), "888");
            // A recovery begins a new base, for which a node that stops would wait only a few seconds.
            awaitBackup(cluster);

            cluster.run("down").succeeded();
            cluster.run("restore", "--from=" + backup, "--detached").succeeded();
            cluster.run("up").succeeded();
            await().atMost(Run.PATIENCE)
                    .untilAsserted(() -> assertThat(cluster.run("status").out())
                            .contains("--detached")
                            .doesNotContain("settings archive="));
        }
    }

    @Test
    void aStopThatLeavesAnOrderOutOfTheBackupFails() throws Exception {
        Path backup = elsewhere.resolve("backup");
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1", "--warm-up=0s", "--backup=" + backup)) {
            place(cluster, 0);
            Files.move(backup, elsewhere.resolve("away"));
            cluster.storefront(0).place("ada", Basket.PLAIN);
            assertThat(cluster.run("down").err()).contains("node-0", "The backup may lack the latest orders");

            Files.move(elsewhere.resolve("away"), backup);
            cluster.run("up").succeeded();
            cluster.kill(0);
            Process node = cluster.startByHand(0);
            cluster.awaitReady(0);
            place(cluster, 60);
            Files.move(backup, elsewhere.resolve("away"));
            cluster.storefront(0).place("bob", Basket.PLAIN);
            node.destroy();
            assertThat(node.waitFor()).isEqualTo(75);

            Files.move(elsewhere.resolve("away"), backup);
            cluster.run("up").succeeded();
            place(cluster, 30);
            cluster.run("down").succeeded();
        }
    }

    @Test
    void afterANewSecretTheLatestStateNeedsOnlyThatAndAnEarlierOneBoth() throws Exception {
        String from = "--from=" + elsewhere;
        try (var cluster = TestCluster.up(
                dir, "--nodes=1", "--shards=1", "--warm-up=0s", "--backup=" + elsewhere, "--backup-wait")) {
            List<JsonNode> orders = place(cluster, 0);
            cluster.kill(0);
            String before = "--before=" + Instant.now();
            String old = cluster.file().path("cluster_secret").asString();
            for (Path file : List.of(ClusterFile.in(dir), Secrets.file(dir))) {
                Files.writeString(file, Files.readString(file).replace(old, "a-new-secret"));
            }
            String withOld = "--old-cluster-secret=" + old;
            Process node = cluster.startByHand(0, Map.of(), word -> word, withOld);
            cluster.awaitReady(0);
            await().atMost(Run.PATIENCE)
                    .ignoreExceptions()
                    .until(() -> Disks.find(elsewhere, "**/manifest").size() > 1);
            awaitBackup(cluster);
            node.destroyForcibly().onExit().join();

            cluster.run("restore", from).succeeded();
            cluster.run("restore", from, before).failedWith("--old-cluster-secret");
            cluster.run("restore", from, before, withOld).succeeded();
            requireRecovered(cluster, orders);
        }
    }

    private void loseEveryDiskTwice(String store, Map<String, String> variables) throws Exception {
        try (var cluster =
                TestCluster.up(dir, variables, "--shards=4", "--warm-up=0s", "--backup=" + store, "--backup-wait")) {
            assertThat(cluster.command(0)).noneMatch(word -> word.contains("-key"));
            List<JsonNode> orders = new ArrayList<>();
            for (int nodes : List.of(1, 4)) {
                orders.addAll(place(cluster, orders.size()));
                for (int node = 0; node < cluster.file().path("nodes").size(); node++) {
                    cluster.kill(node);
                    Disks.delete(cluster.dataDir(node));
                }

                assertThat(cluster.run("restore", "--from=" + store, "--nodes=" + nodes)
                                .succeeded()
                                .out())
                        .contains("will be backed up to " + store);

                requireRecovered(cluster, orders);
                assertThat(cluster.file().path("nodes")).hasSize(nodes);
            }
        }
    }

    private static void requireRecovered(TestCluster cluster, List<JsonNode> orders) throws Exception {
        assertThat(cluster.run("up").succeeded().out()).contains("restored from a backup");
        assertThat(cluster.run("recover", "--replay", "--json")
                        .succeeded()
                        .json()
                        .path("lost")
                        .asInt())
                .isZero();
        for (JsonNode order : orders) {
            assertThat(cluster.storefront(0)
                            .awaitField(order, "charge", "charged")
                            .path("lines"))
                    .isEqualTo(order.path("lines"));
        }
        assertThat(cluster.payment().stats().at("/executed/capture").asInt()).isEqualTo(orders.size());
    }

    private static void awaitBackup(TestCluster cluster) {
        await().atMost(Run.PATIENCE).until(() -> cluster.run("status").out().contains(" s behind"));
    }

    private static List<JsonNode> place(TestCluster cluster, int first) {
        awaitBackup(cluster);
        Storefront shop = cluster.storefront(0);
        return IntStream.range(first, first + 30)
                .mapToObj(number -> shop.place("customer-" + number, Basket.PLAIN))
                .toList();
    }
}
