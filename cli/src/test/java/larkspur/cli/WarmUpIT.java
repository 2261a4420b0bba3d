package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import larkspur.node.NodeSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node does between its start and its first caller. */
class WarmUpIT {
    @TempDir
    Path dir;

    @Test
    void aRestartedNodeHearsItsPeersWhileItWarmsUp() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.kill(0);
            Process warming = cluster.startEdited(0, option -> option.replace("--warm-up=6s", "--warm-up=1h"));
            try {
                await().atMost(Run.PATIENCE)
                        .until(() -> Files.exists(cluster.dataDir(0).resolve("rehearsal")));
                assertThat(Ports.obstacleToBinding(cluster.url(0).getPort() + NodeSettings.PEER_PORT_OFFSET))
                        .isPresent();

                Api peer = new Api(
                        List.of(cluster.url(1)),
                        cluster.file().path("operator_key").asString(),
                        cluster.trust());
                await().atMost(Run.PATIENCE)
                        .until(() -> peer.get("/v1/cluster")
                                        .at("/nodes/0/replicas")
                                        .valueStream()
                                        .filter(replica -> replica.path("ready").asBoolean())
                                        .count()
                                == 2);
                if (peer.get("/v1/cluster").at("/nodes/0/ready").asBoolean()) {
                    assertThat(Api.isOk(cluster.url(0).resolve("/livez"))).isTrue();
                }
            } finally {
                warming.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void aFounderOfUpWarmsUpWhenItReturnsButNotWhenAllStart() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            Path log = Path.of(cluster.node(0).path("log").asString());
            assertThat(log).content().doesNotContain("Warming up");
            cluster.kill(0);
            cluster.run("up").succeeded();
            assertThat(log).content().contains("Warming up").doesNotContain("Prepared");
        }
    }

    @Test
    void aNodeThatReturnsLooksForItsLeadersBeforeItLetsCallersInAndSaysWhomItWaitsFor() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--warm-up=0s")) {
            Path log = Path.of(cluster.node(0).path("log").asString());
            cluster.kill(0);
            cluster.kill(1);
            cluster.startEdited(0, option -> option);
            await().atMost(Run.PATIENCE).until(() -> Files.readString(log).contains("Started "));
            assertThat(log).content().containsSubsequence("still wait for their peers", "Started ");
            assertThat(cluster.api()
                            .get("/v1/cluster")
                            .at("/nodes/0/replicas/0/waiting_for")
                            .toString())
                    .contains("1");
        }
    }

    @Test
    void aNodeThatCannotOpenItsPortAfterItsWarmUpFails() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.kill(0);
            try (var _ = new ServerSocket(cluster.url(0).getPort(), 1, InetAddress.getLoopbackAddress())) {
                Process node = cluster.startEdited(0, option -> option.replace("--warm-up=6s", "--warm-up=4s"));
                await().atMost(Run.PATIENCE).until(() -> !node.isAlive());
                assertThat(node.exitValue()).isNotZero();
            }
        }
    }

    /** After a power cut its shards have nobody else to serve them. */
    @Test
    void whileNoOtherNodeWorksAJoinedNodeOpensBeforeItWarmsUp() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.run("up", "--nodes=4", "--warm-up=0s").succeeded();
            cluster.run("down").succeeded();
            Files.delete(Path.of(cluster.node(3).path("log").asString()));
            cluster.startEdited(3, option -> option.replace("--warm-up=0s", "--warm-up=4s"));
            Path log = Path.of(cluster.node(3).path("log").asString());
            await().atMost(Run.PATIENCE).until(() -> Files.readString(log).contains("Started "));
            assertThat(log)
                    .content()
                    .containsSubsequence(
                            "No member has answered",
                            "Starting with addresses that may be old",
                            "Opening the HTTP port",
                            "Warmed up",
                            "Started node 3");
        }
    }
}
