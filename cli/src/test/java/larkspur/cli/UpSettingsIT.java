package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Settings that reach {@code up} by another way than its flags, and a cluster.json that lags behind the data. */
class UpSettingsIT {
    @TempDir
    Path dir;

    @Test
    void aKeyIsReplacedThroughAListInClusterJson() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            String old = cluster.file().path("operator_key").asString();
            Path file = ClusterFile.in(dir);
            Files.writeString(file, Files.readString(file).replace(old, "a-new-operator-key, " + old));

            cluster.run("up").failedWith("node-0 runs with other keys", "larkspur down");
            cluster.run("down").succeeded();
            cluster.run("up").succeeded();

            cluster.run("status", "--operator-key=" + old).succeeded();
            cluster.run("status", "--operator-key=a-new-operator-key").succeeded();

            String secret = cluster.file().path("cluster_secret").asString();
            cluster.run("down").succeeded();
            Files.writeString(
                    file, Files.readString(file).replace(", " + old, "").replace(secret, "a-new-secret"));
            cluster.run("up").succeeded();
            cluster.run("status", "--operator-key=" + old).failedWith("401");
        }
    }

    @Test
    void aKeyThatWasTakenOutOfTheListIsRemovedThoughTheFirstUpFails() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            String old = cluster.file().path("operator_key").asString();
            Path file = ClusterFile.in(dir);
            cluster.run("down").succeeded();
            Files.writeString(file, Files.readString(file).replace(old, "a-new-operator-key, " + old));
            cluster.run("up").succeeded();
            cluster.run("down").succeeded();

            Files.writeString(file, Files.readString(file).replace(", " + old, ""));
            Path log = Path.of(cluster.node(0).path("log").asString());
            Files.delete(log);
            Files.createDirectory(log);
            cluster.run("up").failedWith("node-0.log");
            Files.delete(log);
            cluster.run("up").succeeded();

            cluster.run("status", "--operator-key=" + old).failedWith("401");
        }
    }

    /** That `up` stores its new option, and with it the edited keys, before it finds the port taken. */
    @Test
    void aKeyThatWasTakenOutOfTheListIsRemovedThoughAnUpWithANewOptionFails() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            String old = cluster.file().path("operator_key").asString();
            Path file = ClusterFile.in(dir);
            cluster.run("down").succeeded();
            Files.writeString(file, Files.readString(file).replace(old, "a-new-operator-key, " + old));
            cluster.run("up").succeeded();
            cluster.run("down").succeeded();

            Files.writeString(file, Files.readString(file).replace(", " + old, ""));
            int port = URI.create(cluster.node(0).path("url").asString()).getPort();
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                cluster.run("up", "--backlog-limit=1000000").failedWith(Integer.toString(port));
            }
            cluster.run("up", "--backlog-limit=1000000").succeeded();

            cluster.run("status", "--operator-key=" + old).failedWith("401");
        }
    }

    @Test
    void aLaterUpMakesTheClusterRequireFencingTokensAndAnotherEndsThat() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            cluster.run("down").succeeded();
            cluster.run("up", "--require-fencing-token").succeeded();
            Storefront.body(cluster.storefront(0).place("ada", "basket-1", Basket.PLAIN), 400);

            cluster.run("down").succeeded();
            cluster.run("up", "--require-fencing-token=false").succeeded();
            Storefront.body(cluster.storefront(0).place("ada", "basket-1", Basket.PLAIN), 202);
        }
    }

    @Test
    void noClusterIsFoundedWithOneCopyOfAService() throws Exception {
        Run.larkspur("up", "--dir=" + dir.resolve("shop"), "--service-nodes=intake=0")
                .failedWith("must give intake at least 3 nodes");
        assertThat(dir.resolve("shop")).doesNotExist();

        try (var cluster = TestCluster.up(dir.resolve("other"), "--shards=1")) {
            cluster.run("down").succeeded();
            Disks.delete(Path.of(cluster.node(0).path("data_dir").asString()));
            Process node = cluster.startByHand(0, Map.of(), word -> word, "--service-nodes=intake=0");
            assertThat(node.waitFor(Run.PATIENCE)).isTrue();
            assertThat(node.exitValue()).isEqualTo(2);
            assertThat(Path.of(cluster.node(0).path("log").asString()))
                    .content()
                    .contains("must give intake at least 3 nodes");
        }
    }

    @Test
    void aNodesVariableIsUsedOrNamed() throws Exception {
        var variables = Map.of("LARKSPUR_SERVICE_NODES", "payment=0", "LARKSPUR_CALL_TIMEOUT", "7s");
        try (var cluster = TestCluster.up(dir, variables, "--nodes=1", "--shards=1")) {
            assertThat(cluster.command(0)).contains("--service-nodes=payment=0", "--call-timeout=7s");
            cluster.run("up", "--service-nodes=stock=0").failedWith("payment=0", "can't be changed");

            var again = Run.command("up", "--dir=" + dir);
            again.environment().put("LARKSPUR_ZONE", "east");
            assertThat(Run.of(again, "").succeeded().out())
                    .contains("Not used, since `up` chooses them itself: --zone.");
        }
    }

    @Test
    void aRestoredClusterGrowsPastTheFolderOfANodeThatCameAndWentAfterTheBackup(@TempDir Path backup) throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=4", "--warm-up=0s")) {
            Path data = dir.resolve("data");
            cluster.run("down").succeeded();
            Run.of(new ProcessBuilder("cp", "-a", data.toString(), backup.toString()), "")
                    .succeeded();
            cluster.run("up", "--nodes=4").succeeded();
            cluster.run("up", "--nodes=3").succeeded();
            cluster.run("down").succeeded();
            Files.move(data.resolve("node-3"), backup.resolve("data/node-3"));
            Disks.delete(data);
            Files.move(backup.resolve("data"), data);

            assertThat(cluster.run("up", "--nodes=4").succeeded().out()).contains("left-out-node-3");
            cluster.awaitReady(3);
        }
    }

    @Test
    void aNodeThatHoldsReplicasIsStartedThoughClusterJsonLacksIt(@TempDir Path backup) throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=4", "--warm-up=0s")) {
            String ofThree = Files.readString(ClusterFile.in(dir));
            JsonNode order = cluster.storefront(0).place("alice", Basket.PLAIN);
            cluster.run("up", "--nodes=4").succeeded();
            cluster.run("down").succeeded();
            Path data = dir.resolve("data");
            Run.of(new ProcessBuilder("cp", "-a", data.toString(), backup.toString()), "")
                    .succeeded();

            // What a growth leaves that was interrupted while the new node started.
            Files.writeString(ClusterFile.in(dir), ofThree);
            cluster.run("up").succeeded();
            assertThat(cluster.file().path("nodes")).hasSize(4);

            // A restore from before a shrink.
            cluster.run("up", "--nodes=3").succeeded();
            cluster.run("down").succeeded();
            Disks.delete(data);
            Files.move(backup.resolve("data"), data);
            cluster.run("up").succeeded();
            cluster.storefront(3).awaitField(order, "charge", "charged");
        }
    }

    @Test
    void aNodeCantJoinUnderTheUrlOfOneThatRuns() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            ProcessBuilder joiner = Run.command(
                    "node",
                    "--config=" + Secrets.file(dir),
                    "--data-dir=" + dir.resolve("new"),
                    "--join=" + cluster.url(1),
                    "--listen=127.0.0.2",
                    "--warm-up=0s");
            joiner.environment().put("LARKSPUR_URL", cluster.url(0).toString());

            Run run = Run.of(joiner, "");

            run.failedWith("already answers at " + cluster.url(0), "LARKSPUR_URL");
            assertThat(run.exitCode()).isEqualTo(78);
        }
    }

    @Test
    void aNodeThatJoinedKeepsItsNumberUnderANewSecretAndUrl() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=4", "--warm-up=0s")) {
            cluster.run("up", "--nodes=4").succeeded();
            cluster.run("down").succeeded();
            cluster.startSimulators();
            Path secrets = Secrets.file(dir);
            String secret = cluster.file().path("cluster_secret").asString();
            Files.writeString(
                    secrets,
                    Files.readString(secrets).replace(secret, "a-new-secret") + "old-cluster-secret=" + secret);
            for (int id = 0; id < TestCluster.NODES; id++) {
                cluster.startByHand(id);
            }

            Process joiner = new ProcessBuilder(cluster.command(3).stream()
                            .map(word -> word.replace("--url=http://127.0.0.1", "--url=http://localhost"))
                            .toList())
                    .redirectError(dir.resolve("joiner.log").toFile())
                    .start();

            await().atMost(Run.PATIENCE)
                    .until(() -> !joiner.isAlive() || Api.isOk(cluster.url(3).resolve("/readyz")));
            assertThat(dir.resolve("joiner.log")).content().contains("Started node 3 at http://localhost");
        }
    }

    @Test
    void anArchiveUnderATildeIsRefused() throws Exception {
        Run.of(Run.command("init", "--data-dir=data", "--archive=~/archive").directory(dir.toFile()), "")
                .failedWith("--archive", "'~' does not exist");
    }
}
