package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import larkspur.cli.Storefront.Basket;
import larkspur.platform.Buckets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Nodes that come and go. */
class MembershipIT {
    @TempDir
    Path dir;

    @Test
    void aClusterGrowsToFiveAndShrinksAgainUnderLoadOverTls() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=10", "--tls")) {
            Process load = Run.command("load", "--dir=" + dir, "--rate=50", "--duration=1h")
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("load.log").toFile())
                    .start();
            try {
                awaitStatus(cluster, status -> status.at("/backlog/accepted").asLong() > 100);

                assertThat(cluster.run("up", "--nodes=5").succeeded().out())
                        .containsSubsequence("Node 3 has joined", "Node 4 has joined", "Spreading");
                awaitStatus(cluster, status -> NodeStatus.all(status).stream().allMatch(node -> node.leads() == 2));
                assertThat(cluster.file().path("nodes")).hasSize(5);

                assertThat(cluster.run("up", "--nodes=3").succeeded().out())
                        .containsSubsequence("Replicas left", "Node 4 is drained and stopped");
                assertThat(cluster.running()).hasSize(3 + 2 + 1);
                assertThat(states(cluster)).containsExactly("active", "active", "active", "drained", "drained");
            } finally {
                load.destroy();
                assertThat(load.waitFor(Run.PATIENCE)).isTrue();
            }
            cluster.run("verify").succeeded();
            Run.larkspur("status", "--url=" + cluster.url(0), "--operator-key=any")
                    .failedWith("not signed by a CA that is trusted");

            assertThat(cluster.run("up", "--nodes=4").succeeded().out()).contains("Node 3 has joined");
            assertThat(states(cluster)).containsExactly("active", "active", "active", "active", "drained");
        }
    }

    @Test
    void aDestroyedNodeIsRepairedAndDeclaredGone() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=4", "--shards=4", "--repair-after=5s")) {
            List<JsonNode> orders = placeOneInEach(cluster.storefront(0), 4, IntStream.range(0, 4));
            cluster.run("nodes", "gone", "1", "--yes").failedWith("still answers");

            List<String> command = cluster.node(1)
                    .path("command")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList();
            cluster.kill(1);
            Disks.delete(Path.of(cluster.node(1).path("data_dir").asString()));
            awaitStatus(
                    cluster,
                    status -> status.at("/nodes/1/holds").asInt() == 0
                            && status.at("/moves/groups").isEmpty());
            assertThat(cluster.run("status").succeeded().out()).contains("down, lost");
            cluster.run("nodes", "drain", "2").failedWith("too few active nodes");

            assertThat(cluster.runTyping("y\n", "nodes", "gone", "1").err())
                    .contains("may then be lost", "nothing was done");
            cluster.runTyping("1\n", "nodes", "gone", "1").succeeded();

            // The groups that were on both of these nodes would be down now if they had not been repaired.
            cluster.kill(2);
            orders.forEach(order -> cluster.storefront(0).awaitField(order, "charge", "charged"));
            awaitStatus(cluster, status -> status.at("/moves/degraded").asInt() == 5);
            assertThat(cluster.run("status").succeeded().out()).contains("5 short of a copy");

            cluster.run("down").succeeded();
            assertThat(cluster.run("up").succeeded().out()).contains("node-3").doesNotContain("node-1");

            // If it does come back it halts on hearing so, and then tells its service manager to give up.
            assertThat(Run.of(new ProcessBuilder(command), "").exitCode()).isIn(70, 78);
            Run again = Run.of(new ProcessBuilder(command), "");
            assertThat(again.err()).contains("Node 1 has been declared gone");
            assertThat(again.exitCode()).isEqualTo(78);
        }
    }

    /** Nodes 0 to 2 hold the directory and shards 0 to 2, and nodes 3 to 5 the other shards. */
    @Test
    void ordersGoOnAndLeadersFailOverWhileTheDirectoryIsDown() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=6", "--shards=6")) {
            cluster.kill(0);
            cluster.kill(1);
            cluster.kill(2);
            cluster.kill(3);

            Storefront shop = cluster.storefront(4);
            for (JsonNode order : placeOneInEach(shop, 6, IntStream.of(3, 4, 5))) {
                shop.awaitField(order, "charge", "charged");
            }
            cluster.startByHand(0);
            await().atMost(Run.PATIENCE)
                    .untilAsserted(
                            () -> assertThat(cluster.run("status").succeeded().out())
                                    .contains(
                                            "The directory has no leader",
                                            "before 4 replicas can take part",
                                            "It waits for nodes [1, 2]. Start them, and stop no other node. Node 0."));

            cluster.run("up").succeeded();
            assertThat(cluster.run("nodes", "drain", "5").succeeded().out()).contains("can be switched off");
            cluster.run("nodes", "resume", "5").succeeded();
            awaitStatus(cluster, status -> status.at("/nodes/5/holds").asInt() > 0);
        }
    }

    private static List<JsonNode> placeOneInEach(Storefront shop, int shardCount, IntStream shards) {
        return shards.mapToObj(shard -> IntStream.iterate(0, n -> n + 1)
                        .mapToObj(n -> "shopper-" + n)
                        .filter(customer -> Buckets.shardOf(Buckets.of(customer), shardCount) == shard)
                        .findFirst()
                        .orElseThrow())
                .map(customer -> shop.place(customer, Basket.PLAIN))
                .toList();
    }

    private static List<String> states(TestCluster cluster) throws Exception {
        return cluster.run("nodes", "list", "--json")
                .succeeded()
                .json()
                .path("nodes")
                .findValuesAsString("state");
    }

    static void awaitStatus(TestCluster cluster, Predicate<JsonNode> wanted) {
        await().atMost(Run.PATIENCE).until(() -> cluster.api().get("/v1/cluster"), wanted);
    }
}
