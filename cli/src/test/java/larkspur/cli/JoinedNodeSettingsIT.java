package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import larkspur.transport.Trust;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** How keys and settings reach the nodes that joined. */
class JoinedNodeSettingsIT {
    private static final String NEW_KEY = "a-new-operator-key";

    @TempDir
    Path dir;

    @Test
    void aNodeThatJoinedChecksNoKeyUntilFoundersThatStartLaterGiveItTheNewOne() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--warm-up=0s")) {
            cluster.run("up", "--nodes=4").succeeded();
            cluster.kill(3);
            String old = replaceOperatorKey(cluster);
            cluster.run("down").succeeded();
            cluster.startSimulators();
            startAndAwaitPort(cluster, 3);
            assertThat(status(cluster.url(3), old)).isEqualTo(503);

            for (int founder = 0; founder < TestCluster.NODES; founder++) {
                cluster.startByHand(founder);
            }
            awaitNewKey(cluster.url(3), old);
        }
    }

    @Test
    void anOldDiskTakesTheNewKeyFromAnotherNodeThatJoinedAndBringsNoReplacedKeyBack(@TempDir Path backup)
            throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=5", "--warm-up=0s")) {
            cluster.run("up", "--nodes=5").succeeded();
            cluster.run("down").succeeded();
            Path data = Path.of(cluster.node(3).path("data_dir").asString());
            Run.of(new ProcessBuilder("cp", "-a", data.toString(), backup.toString()), "")
                    .succeeded();
            String old = cluster.file().path("operator_key").asString();
            Path oldSecrets = Files.copy(Secrets.file(dir), backup.resolve("secrets.properties"));
            Files.writeString(
                    ClusterFile.in(dir), Files.readString(ClusterFile.in(dir)).replace(old, NEW_KEY));
            cluster.run("up").succeeded();
            List.of(0, 1, 2, 3).forEach(cluster::kill);
            Disks.delete(data);
            Files.move(backup.resolve("node-3"), data);

            cluster.startByHand(
                    3, Map.of(), word -> word.replace(Secrets.file(dir).toString(), oldSecrets.toString()));
            awaitNewKey(cluster.url(3), old);
            assertThat(status(cluster.url(4), old)).isEqualTo(401);
        }
    }

    @Test
    void aLaterUpChangesASettingAndOneFounderWithTheOldOneIsNamed() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=4", "--warm-up=0s")) {
            cluster.run("up", "--nodes=4").succeeded();
            for (int founder = 0; founder < TestCluster.NODES; founder++) {
                cluster.kill(founder);
                cluster.run("up", "--backlog-limit=9000000").succeeded();
            }
            cluster.kill(1);
            cluster.startByHand(1, Map.of(), word -> word.replace("=9000000", "=400"));
            cluster.awaitReady(1);

            assertThat(cluster.run("status").succeeded().out())
                    .contains("a limit of 9,000,000", "Node 1 started with another --backlog-limit");
            assertThat(Path.of(cluster.node(1).path("log").asString()))
                    .content()
                    .contains("started with another --backlog-limit");
            for (String key : List.of("storefront_key", "operator_key", "token_key")) {
                Run search = Run.of(
                        new ProcessBuilder(
                                        "grep",
                                        "-rlF",
                                        "-e",
                                        cluster.file().path(key).asString(),
                                        "data",
                                        "logs")
                                .directory(dir.toFile()),
                        "");
                assertThat(search.exitCode())
                        .as("grep's exit code, having found %s", search.out())
                        .isEqualTo(1);
            }
        }
    }

    /** The simulators answer under both names, so only the node's log shows the new address. */
    @Test
    void aNodeThatJoinedTakesNewLimitsAndProviderAddressesWithoutARestart() throws Exception {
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
                        word -> word.replace("payment-url=http://127.0.0.1", "payment-url=http://localhost"));
            }
            await().atMost(Run.PATIENCE).until(() -> Files.readString(log).matches("(?s).*(Taking up|Restart it).*"));
            assertThat(log).content().containsPattern("Taking up the cluster's --payment-url http://localhost");
            cluster.awaitReady(3);
            cluster.run("settings", "backlog-limit=400").succeeded();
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
    void aNodeThatJoinedTakesNewKeysAfterAllNodesHaveMovedToOtherAddresses() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=4", "--warm-up=0s")) {
            cluster.run("up", "--nodes=4").succeeded();
            cluster.kill(3);
            String old = replaceOperatorKey(cluster);
            cluster.run("down").succeeded();
            cluster.startSimulators();
            UnaryOperator<String> move =
                    word -> word.matches("--(payment|warehouse)-url.*") ? word : word.replace("127.0.0.1", "127.0.0.2");
            IntFunction<URI> moved =
                    node -> URI.create(move.apply(cluster.url(node).toString()));
            cluster.startByHand(3, Map.of(), move, "--listen=127.0.0.2");
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(moved.apply(3).resolve("/livez")));
            for (int founder = 0; founder < TestCluster.NODES; founder++) {
                cluster.startByHand(founder, Map.of(), move, "--listen=127.0.0.2");
            }
            awaitNewKey(moved.apply(3), old);
            await().atMost(Run.PATIENCE)
                    .until(() -> IntStream.range(0, 4)
                            .allMatch(node -> Api.isOk(moved.apply(node).resolve("/readyz"))));
        }
    }

    /** While node 3 is down: in the cluster, and in the file that the nodes read. Returns the old one. */
    private String replaceOperatorKey(TestCluster cluster) throws IOException, InterruptedException {
        String old = cluster.file().path("operator_key").asString();
        cluster.run("settings", "--use-cluster-secret", "operator-key=" + NEW_KEY)
                .failedWith("The change is made, but nodes [3] have not confirmed it");
        Files.writeString(Secrets.file(dir), Files.readString(Secrets.file(dir)).replace(old, NEW_KEY));
        return old;
    }

    private static void startAndAwaitPort(TestCluster cluster, int node) throws IOException {
        cluster.startByHand(node);
        await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(node).resolve("/livez")));
    }

    /** The old key must not be accepted on the way. */
    private static void awaitNewKey(URI node, String old) {
        await().atMost(Run.PATIENCE).until(() -> Api.isOk(node.resolve("/livez")));
        await().atMost(Run.PATIENCE).until(() -> {
            int toOld = status(node, old);
            assertThat(toOld).isIn(401, 503);
            return toOld == 401 && status(node, NEW_KEY) == 200;
        });
    }

    private static int status(URI node, String key) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(node.resolve("/v1/nodes"))
                .header("Authorization", "Bearer " + key)
                .build();
        return Trust.SYSTEM
                .blockingClient()
                .send(request, BodyHandlers.discarding())
                .statusCode();
    }
}
