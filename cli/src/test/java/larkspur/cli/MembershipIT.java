package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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
    void aNodeThatJoinedTakesNewKeysFromAFounderThatStartsLater() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--warm-up=0s")) {
            cluster.run("up", "--nodes=4").succeeded();
            cluster.run("down").succeeded();
            String old = cluster.file().path("operator_key").asString();
            Files.writeString(
                    Secrets.file(dir), Files.readString(Secrets.file(dir)).replace(old, "a-new-key"));
            URI roll = cluster.url(3).resolve("/v1/nodes");
            Predicate<String> admits =
                    key -> new Api(List.of(), key, cluster.trust()).peek(roll).isPresent();
            cluster.startByHand(3);
            await().atMost(Run.PATIENCE).until(() -> admits.test(old));
            cluster.startByHand(0);
            await().atMost(Run.PATIENCE).until(() -> admits.test("a-new-key"));
            assertThat(admits.test(old)).isFalse();
        }
    }

    @Test
    void andHandsThoseOnToANodeThatRestarts() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--warm-up=0s")) {
            cluster.run("up", "--nodes=5").succeeded();
            cluster.run("down").succeeded();
            String old = cluster.file().path("operator_key").asString();
            Files.writeString(
                    Secrets.file(dir), Files.readString(Secrets.file(dir)).replace(old, "a-new-key"));
            Api api = new Api(List.of(), "a-new-key", cluster.trust());
            cluster.startByHand(3);
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(3).resolve("/livez")));
            Process founder = cluster.startByHand(0);
            await().atMost(Run.PATIENCE)
                    .until(() -> api.peek(cluster.url(3).resolve("/v1/nodes")).isPresent());
            founder.destroyForcibly().waitFor();

            cluster.startByHand(4);
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(4).resolve("/livez")));
            assertThat(api.peek(cluster.url(4).resolve("/v1/nodes"))).isPresent();
        }
    }

    @Test
    void anOldDiskThatStartsFirstBringsNoReplacedKeyBack(@TempDir Path backup) throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--warm-up=0s")) {
            cluster.run("up", "--nodes=5").succeeded();
            cluster.run("down").succeeded();
            Path welcome = Path.of(cluster.node(3).path("data_dir").asString(), "welcome");
            Files.copy(welcome, backup.resolve("welcome"));
            String old = cluster.file().path("operator_key").asString();
            Files.writeString(
                    Secrets.file(dir), Files.readString(Secrets.file(dir)).replace(old, "a-new-key"));
            Api api = new Api(List.of(), "a-new-key", cluster.trust());
            IntPredicate takesNewKey =
                    node -> api.peek(cluster.url(node).resolve("/v1/nodes")).isPresent();
            List<Process> started = new ArrayList<>();
            for (int node : List.of(0, 3, 4)) {
                started.add(cluster.startByHand(node));
                await().atMost(Run.PATIENCE).until(() -> takesNewKey.test(node));
            }
            for (Process process : started) {
                process.destroyForcibly().waitFor();
            }

            Files.copy(backup.resolve("welcome"), welcome, StandardCopyOption.REPLACE_EXISTING);
            for (int node : List.of(3, 4)) {
                cluster.startByHand(node);
                await().atMost(Run.PATIENCE)
                        .until(() -> Api.isOk(cluster.url(node).resolve("/livez")));
            }
            assertThat(takesNewKey.test(4)).isTrue();
            await().atMost(Run.PATIENCE).until(() -> takesNewKey.test(3));
        }
    }

    /** The simulators answer under both names, so only the node's log shows the new address. */
    @Test
    void andNewLimitsAndProviderAddressesWithoutARestart() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=4", "--warm-up=0s")) {
            cluster.run("up", "--nodes=4").succeeded();
            IntStream.range(0, 4).forEach(cluster::kill);
            Path log = Path.of(cluster.node(3).path("log").asString());
            cluster.startByHand(3);
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(3).resolve("/livez")));
            for (int founder = 0; founder < TestCluster.NODES; founder++) {
                cluster.startByHand(
                        founder,
                        Map.of(),
                        word -> word.replace("payment-url=http://127.0.0.1", "payment-url=http://localhost"),
                        "--backlog-limit=400");
            }
            await().atMost(Run.PATIENCE).until(() -> Files.readString(log).matches("(?s).*(Took up|Restart it).*"));
            assertThat(log).content().containsPattern("Took up .*payment at .http://localhost");
            cluster.awaitReady(3);
            await().atMost(Run.PATIENCE).until(() -> {
                JsonNode view = cluster.api().get("/v1/cluster");
                return view.at("/backlog/limit").asLong() == 400
                        && view.at("/nodes/3/replicas")
                                .valueStream()
                                .anyMatch(replica -> replica.path("leader").asInt() == 3
                                        && !replica.path("service").asString().equals("directory"));
            });
            for (int customer = 0; customer < 12; customer++) {
                Storefront shop = cluster.storefront(3);
                shop.awaitField(shop.place("c" + customer, Storefront.Basket.PLAIN), "charge", "charged");
            }
        }
    }

    @Test
    void alsoIfAllHaveMovedToOtherAddresses() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=4", "--warm-up=0s")) {
            cluster.run("up", "--nodes=4").succeeded();
            cluster.run("down").succeeded();
            String old = cluster.file().path("operator_key").asString();
            Files.writeString(
                    Secrets.file(dir), Files.readString(Secrets.file(dir)).replace(old, "a-new-key"));
            UnaryOperator<String> move =
                    word -> word.matches("--(payment|warehouse)-url.*") ? word : word.replace("127.0.0.1", "127.0.0.2");
            IntFunction<URI> moved =
                    node -> URI.create(move.apply(cluster.url(node).toString()));
            Predicate<String> admits = key -> new Api(List.of(), key, cluster.trust())
                    .peek(moved.apply(3).resolve("/v1/nodes"))
                    .isPresent();
            cluster.startByHand(3, Map.of(), move, "--listen=127.0.0.2");
            await().atMost(Run.PATIENCE).until(() -> admits.test(old));
            for (int founder = 0; founder < TestCluster.NODES; founder++) {
                cluster.startByHand(founder, Map.of(), move, "--listen=127.0.0.2");
            }
            await().atMost(Run.PATIENCE).until(() -> admits.test("a-new-key"));
            assertThat(admits.test(old)).isFalse();
            await().atMost(Run.PATIENCE)
                    .until(() -> IntStream.range(0, 4)
                            .allMatch(node -> Api.isOk(moved.apply(node).resolve("/readyz"))));
        }
    }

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

    @Test
    void ofTwoProcessesOfOneNodeTheEarlierStopsAndSaysWhy(@TempDir Path otherFolder) throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.kill(2);
            Process earlier = cluster.startByHand(2);
            cluster.awaitReady(2);
            // As in any copy of its folder.
            Files.copy(
                    Path.of(cluster.node(2).path("data_dir").asString(), "layout"),
                    Files.createDirectory(otherFolder.resolve("data")).resolve("layout"));
            Process later = nodeTwoElsewhere(cluster, otherFolder)
                    .redirectErrorStream(true)
                    .redirectOutput(otherFolder.resolve("log").toFile())
                    .start();
            try {
                assertThat(earlier.waitFor(Run.PATIENCE)).isTrue();
                assertThat(earlier.exitValue()).isEqualTo(78);
                assertThat(Path.of(cluster.node(2).path("log").asString()))
                        .content()
                        .contains("hears another process as node 2");
                URI readyz = URI.create("http://127.0.0.2:" + cluster.url(2).getPort() + "/readyz");
                await().atMost(Run.PATIENCE).until(() -> Api.isOk(readyz));
            } finally {
                later.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void aFounderOnANewFolderDoesNotTakeTheNumberOfOneThatRuns(@TempDir Path otherFolder) throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--warm-up=0s")) {
            Path log = otherFolder.resolve("log");
            Process mistyped = nodeTwoElsewhere(cluster, otherFolder)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            try {
                await().atMost(Run.PATIENCE)
                        .until(() ->
                                !mistyped.isAlive() || Files.readString(log).contains("Started node 2"));
                assertThat(log).content().contains("already answers at " + cluster.url(2), "its own --id");
                assertThat(mistyped.waitFor()).isEqualTo(78);
                assertThat(otherFolder.resolve("data/layout")).doesNotExist();
                cluster.awaitReady(2);
            } finally {
                mistyped.destroyForcibly().waitFor();
            }
        }
    }

    private static ProcessBuilder nodeTwoElsewhere(TestCluster cluster, Path otherFolder) throws Exception {
        List<String> elsewhere = new ArrayList<>();
        cluster.node(2).path("command").forEach(word -> elsewhere.add(word.asString()));
        elsewhere.set(
                elsewhere.indexOf("--data-dir") + 1, otherFolder.resolve("data").toString());
        elsewhere.set(
                elsewhere.indexOf("--pid-file") + 1, otherFolder.resolve("pid").toString());
        elsewhere.add("--listen=127.0.0.2");
        return new ProcessBuilder(elsewhere);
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
                    .untilAsserted(() -> assertThat(
                                    cluster.run("status").succeeded().out())
                            .contains("The directory has no leader", "Node 0 waits for node 1, 2", "directory-0"));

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

    private static void awaitStatus(TestCluster cluster, Predicate<JsonNode> wanted) {
        await().atMost(Run.PATIENCE).until(() -> cluster.api().get("/v1/cluster"), wanted);
    }
}
