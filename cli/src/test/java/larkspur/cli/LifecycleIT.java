package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.FutureTask;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code up}, {@code down}, {@code status} and a node's {@code command}. */
class LifecycleIT {
    @TempDir
    Path dir;

    @Test
    void downAndUpKeepDataAndSettings() throws Exception {
        try (var cluster = TestCluster.up(dir.resolve("my cluster"), "--backlog-limit=3000")) {
            JsonNode before = cluster.file();
            assertThat(Files.getPosixFilePermissions(cluster.dir().resolve("cluster.json")))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
            assertThat(before.path("nodes").toString())
                    .doesNotContain(
                            before.path("storefront_key").asString(),
                            before.path("operator_key").asString(),
                            before.path("cluster_secret").asString());
            Storefront shop = cluster.storefront(0);
            JsonNode order = shop.awaitField(
                    Storefront.body(shop.place("alice", "key", Basket.PLAIN), 202), "charge", "charged");

            assertThat(cluster.run("up", "--retry-budget=5m", "--warm-up=0s")
                            .succeeded()
                            .out())
                    .contains("restart node-0, node-1, node-2");
            assertThat(cluster.api().get("/v1/settings").path("retry_budget").asString())
                    .isEqualTo("5m");
            assertThat(cluster.node(0).path("pid")).isEqualTo(before.at("/nodes/0/pid"));
            cluster.run("up", "--nodes=2").failedWith("3 copies");
            cluster.run("up", "--shards=4").failedWith("24 shards");

            assertThat(cluster.run("down").succeeded().out()).startsWith("Stopped 6 processes");
            assertThat(cluster.running()).isEmpty();
            cluster.run("status").failedWith("no node answers");
            cluster.run("up").succeeded();

            assertThat(shop.read(order)).isEqualTo(order);
            assertThat(Storefront.body(shop.place("alice", "key", Basket.PLAIN), 202))
                    .isEqualTo(order);
            assertThat(cluster.payment().executed(order)).containsExactly("authorize", "capture");
            assertThat(cluster.node(0).path("command").toString()).contains("--retry-budget=5m");
            assertThat(cluster.run("status", "--json")
                            .succeeded()
                            .json()
                            .at("/backlog/limit")
                            .asLong())
                    .isEqualTo(3000);
        }
    }

    @Test
    void aNodesCommandBringsItBackWithOrWithoutItsData() throws Exception {
        try (var cluster = TestCluster.up(dir)) {
            JsonNode order = cluster.storefront(0).place("alice", Basket.PLAIN);

            cluster.kill(0);
            assertThat(cluster.run("status").succeeded().out()).containsPattern("0 +http\\S+ +down");
            Process byHand = cluster.startByHand(0);
            cluster.awaitReady(0);
            assertThat(cluster.run("up").succeeded().out()).doesNotContain("started");
            assertThat(cluster.node(0).path("pid").asLong()).isEqualTo(byHand.pid());

            cluster.kill(0);
            Files.move(Path.of(cluster.node(0).path("data_dir").asString()), dir.resolve("lost"));
            byHand = cluster.startByHand(0);
            cluster.awaitReady(0);
            cluster.storefront(0).awaitField(order, "charge", "charged");
            assertThat(cluster.payment().executed(order)).containsExactly("authorize", "capture");

            cluster.run("down").succeeded();
            assertThat(byHand.waitFor(Run.PATIENCE)).isTrue();
        }
    }

    @Test
    void upStartsANodeThatExitsWhileItWaits() throws Exception {
        try (var cluster = TestCluster.up(dir)) {
            String pid = cluster.node(0).path("pid").asString();
            Run.of(new ProcessBuilder("sh", "-c", "kill -STOP " + pid), "").succeeded();
            var up = new FutureTask<>(() -> cluster.run("up", "--key-window=25h"));
            Thread.startVirtualThread(up);
            // It stores its options after it has seen who is running.
            await().atMost(Run.PATIENCE).until(() -> cluster.file().toString().contains("--key-window=25h"));
            cluster.kill(0);

            assertThat(up.get().succeeded().out()).containsPattern("node-0 .* started");
        }
    }

    @Test
    void aTakenPortIsNamedAndNothingIsStored() throws Exception {
        try (var ports = Ports.claim();
                var taken = new ServerSocket(ports.first() + 101, 1, InetAddress.ofLiteral(ClusterPlan.HOST))) {
            Run.larkspur("up", "--dir=" + dir, "--port=" + ports.first())
                    .failedWith("node-1", "port " + taken.getLocalPort());
        }
        assertThat(dir.resolve("cluster.json")).doesNotExist();
    }

    @Test
    void aMistypedOptionLeavesNothingBehind() throws Exception {
        Run.larkspur("up", "--dir=" + dir, "--retry-budget=soon").failedWith("--retry-budget", "'soon'");

        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aProcessThatDiesAtStartIsNamedAndAReusedPidIsLeftAlone() throws Exception {
        Files.writeString(Files.createDirectory(dir.resolve("data")).resolve("node-1"), "not a folder");
        try (var ports = Ports.claim()) {
            Run.larkspur("up", "--dir=" + dir, "--port=" + ports.first()).failedWith("node-1 exited", "data/node-1");
        }
        assertThat(Running.in(dir)).isEmpty();

        Process bystander = new ProcessBuilder(List.of("sleep", "600")).start();
        try {
            Files.writeString(dir.resolve("pids/node-1.pid"), bystander.pid() + "\n");
            assertThat(Run.larkspur("down", "--dir=" + dir).succeeded().out()).startsWith("Nothing was running");
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroy();
        }
    }
}
