package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Old folders and a second copy serve nothing, and a power cut in an outage of payment does not close the shop. */
class LeaseIT {
    private static final String[] SMALL = {"--shards=2", "--warm-up=0s"};
    private static final String DOWN = "[{\"fault\": \"refuse\"}]";

    /** The copy's nodes listen this far above the cluster's, within the cluster's block of ports. */
    private static final int PORTS_OF_THE_COPY = 10;

    @TempDir
    private Path dir;

    @TempDir
    private Path copies;

    @Test
    void aCopyOfARunningClusterServesNothingAndLeavesItOpen() throws Exception {
        try (var cluster = TestCluster.up(dir, SMALL)) {
            JsonNode order = charge(cluster, "ada");
            copyFolders(cluster);
            List<Process> copy = new ArrayList<>();
            try {
                for (int node = 0; node < TestCluster.NODES; node++) {
                    copy.add(startCopy(cluster, node));
                }
                URI url = urlOfTheCopy(cluster, 0);
                String key =
                        "--operator-key=" + cluster.file().path("operator_key").asString();
                await().atMost(Run.PATIENCE)
                        .until(
                                () -> Run.larkspur("status", "--url=" + url, key)
                                        .out(),
                                status -> status.contains("copy of"));

                var copysShop = new Storefront(
                        url, cluster.file().path("storefront_key").asString(), cluster.trust());
                assertThat(copysShop.tryChange(order, "refunds", "{}")).isEqualTo(503);
                for (int customer = 0; customer < 10; customer++) {
                    charge(cluster, "customer-" + customer);
                }
                assertThat(cluster.api().get("/v1/cluster").findValues("closed_shards"))
                        .allMatch(JsonNode::isEmpty);
                assertThat(cluster.payment().executed(order)).containsExactly("authorize", "capture");
            } finally {
                for (Process node : copy) {
                    node.destroyForcibly().waitFor();
                }
            }
        }
    }

    @Test
    void oldFoldersFromAnOutageOfPaymentCloseThoughNoCallHasNamedTheLaterOrders() throws Exception {
        try (var cluster = TestCluster.up(dir, SMALL)) {
            JsonNode order = charge(cluster, "ada");
            cluster.payment().setFaults(DOWN);
            letLeasesBeRenewed(cluster);
            copyFolders(cluster);
            cluster.storefront(0).place("ada", Basket.PLAIN);
            letLeasesBeRenewed(cluster);
            IntStream.range(0, TestCluster.NODES).forEach(cluster::kill);
            for (int node = 0; node < TestCluster.NODES; node++) {
                shell("rm", "-r", cluster.dataDir(node));
                shell("cp", "-a", copies.resolve(cluster.dataDir(node).getFileName()), cluster.dataDir(node));
            }

            assertThat(cluster.run("up").succeeded().out())
                    .contains("shards are closed", "warehouse-r0 has heard of later writes");
            assertThat(cluster.storefront(0).tryChange(order, "refunds", "{}")).isEqualTo(503);
        }
    }

    @Test
    void aPowerCutWaitsOnlyForTheProvidersThatWereUpBeforeIt() throws Exception {
        try (var cluster = TestCluster.up(dir, SMALL)) {
            JsonNode order = charge(cluster, "ada");
            IntStream.range(0, TestCluster.NODES).forEach(cluster::kill);
            cluster.payment().setFaults(DOWN);

            assertThat(cluster.run("up").succeeded().out())
                    .contains("2 of 2 shards are waiting", "payment-r0 can't say");
            assertThat(cluster.storefront(0).tryChange(order, "refunds", "{}")).isEqualTo(503);
            assertThat(cluster.run("status").out()).contains("has served nothing since its nodes started");

            cluster.payment().setFaults("[]");
            IntStream.range(0, 10).forEach(customer -> charge(cluster, "customer-" + customer));
            cluster.payment().setFaults(DOWN);
            letLeasesBeRenewed(cluster);
            IntStream.range(0, TestCluster.NODES).forEach(cluster::kill);

            assertThat(cluster.run("up").succeeded().out()).contains("Orders are accepted");
            assertThat(cluster.storefront(1).read(order).path("charge").asString())
                    .isEqualTo("charged");
            assertThat(cluster.storefront(1)
                            .place("bob", Basket.PLAIN)
                            .path("status")
                            .asString())
                    .isEqualTo("pending");
        }
    }

    @Test
    void noClusterIsFoundedWithTwoNodes() throws Exception {
        Run.larkspur("up", "--dir=" + dir, "--nodes=2").failedWith("one node, or at least three");

        assertThat(dir.resolve("data")).doesNotExist();
    }

    private static JsonNode charge(TestCluster cluster, String customer) {
        Storefront shop = cluster.storefront(0);
        return shop.awaitField(shop.place(customer, Basket.PLAIN), "charge", "charged");
    }

    /** Waits until the warehouse has had the requests of several seconds, however slow the machine is. */
    private static void letLeasesBeRenewed(TestCluster cluster) throws IOException {
        long before = cluster.warehouse().stats().path("fence_requests").asLong();
        await().atMost(Run.PATIENCE)
                .pollDelay(Duration.ofSeconds(3))
                .until(() -> cluster.warehouse().stats().path("fence_requests").asLong() >= before + 10);
    }

    /** All at one instant, as a snapshot of the volumes would. */
    private void copyFolders(TestCluster cluster) throws Exception {
        signalNodes(cluster, "-STOP");
        try {
            for (int node = 0; node < TestCluster.NODES; node++) {
                shell("cp", "-a", cluster.dataDir(node), copies);
            }
        } finally {
            signalNodes(cluster, "-CONT");
        }
    }

    private static void signalNodes(TestCluster cluster, String signal) throws Exception {
        for (int node = 0; node < TestCluster.NODES; node++) {
            shell(
                    "sh",
                    "-c",
                    "kill " + signal + " " + cluster.node(node).path("pid").asLong());
        }
    }

    private Process startCopy(TestCluster cluster, int node) throws IOException {
        String nodes = IntStream.range(0, TestCluster.NODES)
                .mapToObj(each -> urlOfTheCopy(cluster, each).toString())
                .collect(Collectors.joining(",", "--nodes=", ""));
        return cluster.editedCommand(
                        node,
                        word -> word.startsWith("--nodes=")
                                ? nodes
                                : word.endsWith(".pid")
                                                || word.equals(
                                                        cluster.dataDir(node).toString())
                                        ? copies.resolve(Path.of(word).getFileName())
                                                .toString()
                                        : word)
                .redirectErrorStream(true)
                .redirectOutput(Files.createTempFile(copies, "node", ".log").toFile())
                .start();
    }

    private static URI urlOfTheCopy(TestCluster cluster, int node) {
        URI url = cluster.url(node);
        return URI.create("http://" + url.getHost() + ":" + (url.getPort() + PORTS_OF_THE_COPY));
    }

    private static void shell(Object... words) throws Exception {
        Run.of(new ProcessBuilder(Stream.of(words).map(Object::toString).toList()), "")
                .succeeded();
    }
}
