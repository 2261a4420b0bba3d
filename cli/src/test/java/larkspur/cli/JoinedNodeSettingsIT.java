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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** How keys and settings reach the nodes that joined. */
class JoinedNodeSettingsIT {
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
    void aNodeThatJoinedHandsNewKeysOnToANodeThatRestarts() throws Exception {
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
    void aNodeThatJoinedTakesNewKeysAfterAllNodesHaveMovedToOtherAddresses() throws Exception {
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
}
