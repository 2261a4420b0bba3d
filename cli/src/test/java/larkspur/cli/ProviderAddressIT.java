package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import larkspur.node.DataFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Which addresses of the providers a node starts with, and which it refuses. */
class ProviderAddressIT {
    @TempDir
    Path dir;

    @Test
    void aNodeWithOtherRegionsIsRefusedButOneWithANewAddressIsNot() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=3")) {
            UnaryOperator<String> twoRegions = option -> option.replaceAll("--payment-url=(.*)", "$0,$1");
            cluster.kill(0);
            requireRefusal(cluster, twoRegions, "running nodes");

            cluster.startEdited(
                    0, option -> option.replace("payment-url=http://127.0.0.1", "payment-url=http://localhost"));
            cluster.awaitReady(0);
            assertThat(cluster.api().get("/v1/settings").path("payment_url").asString())
                    .startsWith("http://localhost");

            // With nobody to ask it starts, but its peers don't connect to it.
            cluster.run("down").succeeded();
            cluster.startEdited(0, twoRegions);
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(0).resolve("/livez")));
            cluster.startByHand(1);
            cluster.startByHand(2);
            Path log = Path.of(cluster.node(1).path("log").asString());
            await().atMost(Run.PATIENCE)
                    .until(() -> Files.readString(log).contains("regions in --payment-url is 1 here and 2 there"));
            assertThat(Api.isOk(cluster.url(0).resolve("/readyz"))).isFalse();
        }
    }

    @Test
    void anAddressThatLeadsToAnotherAdapterIsRefusedAndTheCommandMovesToOneThatDoesNot() throws Exception {
        try (var cluster = TestCluster.up(dir.resolve("shop"), "--shards=1");
                var staging = TestCluster.up(dir.resolve("staging"), "--nodes=1", "--shards=1")) {
            String elsewhere = paymentOption(staging);
            cluster.kill(0);
            requireRefusal(
                    cluster, option -> option.startsWith("--payment-url=") ? elsewhere : option, "another adapter");
            cluster.startByHand(0);
            cluster.awaitReady(0);

            assertThat(cluster.run("settings", "--use-cluster-secret", elsewhere.substring(2))
                            .err())
                    .contains("another adapter");
            String alias = paymentOption(cluster).substring(2).replace("127.0.0.1", "localhost");
            assertThat(cluster.run("settings", alias).err()).contains("only with the cluster's secret");
            cluster.run("settings", "--use-cluster-secret", alias).succeeded();

            for (int node = 0; node < TestCluster.NODES; node++) {
                Path log = Path.of(cluster.node(node).path("log").asString());
                await().atMost(Run.PATIENCE)
                        .until(() -> Files.readString(log).contains("the cluster's --payment-url http://localhost"));
            }
            Storefront shop = cluster.storefront(0);
            shop.awaitField(shop.place("ada", Storefront.Basket.PLAIN), "charge", "charged");
        }
    }

    @Test
    void foundersDoNotChangeToOtherRegionsWhileANodeThatJoinedCallsTheOldOnes() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.run("up", "--nodes=4").succeeded();
            for (int node = 0; node < 3; node++) {
                cluster.kill(node);
            }
            requireRefusal(
                    cluster,
                    option -> option.startsWith("--payment-url=") ? option + ",http://127.0.0.1:1" : option,
                    "of the running nodes");
        }
    }

    @Test
    void aMistypedAddressThatNoCallReachedCanBeCorrected() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            cluster.kill(0);
            Disks.delete(cluster.dataDir(0));
            DataFolder.found(cluster.dataDir(0));
            Process mistyped = cluster.startEdited(
                    0, option -> option.startsWith("--payment-url=") ? "--payment-url=http://127.0.0.1:1" : option);
            cluster.awaitReady(0);
            JsonNode order = cluster.storefront(0).place("ada", Storefront.Basket.PLAIN);
            cluster.storefront(0).awaitField(order, "reason", "payment_unavailable");
            mistyped.destroyForcibly().waitFor();

            Process corrected = cluster.startByHand(0);
            await().atMost(Run.PATIENCE)
                    .until(() -> !corrected.isAlive() || Api.isOk(cluster.url(0).resolve("/readyz")));
            assertThat(corrected.isAlive()).isTrue();
            cluster.storefront(0).awaitField(order, "charge", "charged");
        }
    }

    @Test
    void aProviderThatAnotherHasReplacedMustStayListedAndGetsItsOrdersRefunds() throws Exception {
        try (var cluster = TestCluster.up(dir.resolve("shop"), "--shards=2");
                var other = TestCluster.up(dir.resolve("other"), "--nodes=1", "--shards=1")) {
            Storefront shop = cluster.storefront(0);
            JsonNode earlier = shop.awaitField(shop.place("ada", Storefront.Basket.PLAIN), "charge", "charged");
            String successor = paymentOption(other);
            String former = paymentOption(cluster).replace("--payment-url=", ",former:");

            List<Process> founders = restartAll(cluster, List.of(), successor);
            assertThat(cluster.run("recover").err()).contains("the adapter with the id", "former:URL");
            restartAll(cluster, founders, successor + former);
            cluster.run("recover").succeeded();

            JsonNode later = shop.awaitField(shop.place("ada", Storefront.Basket.PLAIN), "charge", "charged");
            shop.change(earlier, "refunds", "{\"amount\": 1}");
            shop.awaitField(earlier, "amount_refunded", "1");
            assertThat(cluster.payment().executed(earlier)).containsExactly("authorize", "capture", "refund");
            assertThat(cluster.payment().executed(later)).isEmpty();
            assertThat(other.payment().executed(later)).containsExactly("authorize", "capture");
            assertThat(other.payment().executed(earlier)).isEmpty();
        }
    }

    @Test
    void foundersWhoseOptionsDifferFoundNoClusterUntilTheyAgree() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1", "--backlog-limit=5000")) {
            for (int node = 0; node < TestCluster.NODES; node++) {
                cluster.kill(node);
                Disks.delete(cluster.dataDir(node));
            }
            DataFolder.found(cluster.dataDir(0));
            Process wrong = cluster.startEdited(0, option -> option.replace("backlog-limit=5000", "backlog-limit=50"));
            cluster.startByHand(1);
            cluster.startByHand(2);
            await().atMost(Run.PATIENCE)
                    .untilAsserted(() -> assertThat(cluster.run("status").err())
                            .contains("different values of --backlog-limit (nodes [0] against [1, 2])"));

            wrong.destroyForcibly().waitFor();
            cluster.startByHand(0);
            cluster.awaitReady(0);
            assertThat(cluster.api().get("/v1/settings").path("backlog_limit").asLong())
                    .isEqualTo(5000);
        }
    }

    /** @param running the founders that were started by hand, or none for those of {@code up} */
    private static List<Process> restartAll(TestCluster cluster, List<Process> running, String paymentOption)
            throws Exception {
        for (int node = 0; node < TestCluster.NODES; node++) {
            if (running.isEmpty()) {
                cluster.kill(node);
            } else {
                running.get(node).destroyForcibly().waitFor();
            }
        }
        List<Process> started = new ArrayList<>();
        for (int node = 0; node < TestCluster.NODES; node++) {
            started.add(
                    cluster.startEdited(node, option -> option.startsWith("--payment-url=") ? paymentOption : option));
        }
        IntStream.range(0, TestCluster.NODES).forEach(cluster::awaitReady);
        return started;
    }

    private static String paymentOption(TestCluster cluster) {
        return cluster.editedCommand(0, option -> option).command().stream()
                .filter(option -> option.startsWith("--payment-url="))
                .findFirst()
                .orElseThrow();
    }

    /** Doesn't wait for ever for a node that starts after all. */
    private static void requireRefusal(TestCluster cluster, UnaryOperator<String> edit, String words) throws Exception {
        Process process = cluster.startEdited(0, edit);
        await().atMost(Run.PATIENCE)
                .until(() -> !process.isAlive() || Api.isOk(cluster.url(0).resolve("/readyz")));
        assertThat(process.isAlive()).as("the node runs").isFalse();
        assertThat(process.exitValue()).isEqualTo(2);
        assertThat(Path.of(cluster.node(0).path("log").asString())).content().contains(words, "--payment-url");
    }
}
