package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A restore and a power cut leave the same folders behind, and must not be treated alike. */
class RecoveryIT {
    private static final String[] SMALL = {"--shards=4", "--warm-up=0s"};
    private static final String DOWN = "[{\"fault\": \"refuse\"}]";

    @TempDir
    private Path dir;

    @TempDir
    private Path backup;

    @Test
    void keysOfOrdersSinceTheBackupAreNotChargedAgain() throws Exception {
        try (var cluster = TestCluster.up(dir, SMALL)) {
            List<JsonNode> orders = new ArrayList<>(placeAndCharge(cluster, 0, 20));
            cluster.run("restore").failedWith("nothing was marked", "node-0");
            Run.larkspur("restore", "--data-dir=" + cluster.dataDir(1)).failedWith("in use");
            assertThat(cluster.run("recover").succeeded().out()).contains("nothing was changed");
            takeBackup(cluster);
            orders.addAll(placeAndCharge(cluster, 20, 220));

            putBackupBack(cluster);
            assertThat(cluster.run("up").succeeded().out())
                    .contains("4 of 4 shards are closed", "larkspur recover --dir");
            await().atMost(Run.PATIENCE)
                    .untilAsserted(
                            () -> assertThat(cluster.run("status").succeeded().out())
                                    .contains("A shard has closed", "folders are old"));
            requireRecovered(cluster, orders, 200);

            orders.addAll(placeAndCharge(cluster, 220, 230));
            putBackupBack(cluster);
            assertThat(cluster.run("restore", "--json").succeeded().json().path("marked"))
                    .hasSize(TestCluster.NODES);
            assertThat(cluster.run("up").succeeded().out()).contains("marked by 'larkspur restore'");
            requireRecovered(cluster, orders, 210);
        }
    }

    @Test
    void deletedCallsAndLostFencesNeedTheOperator() throws Exception {
        try (var cluster = TestCluster.up(dir, SMALL)) {
            takeBackup(cluster);
            placeAndCharge(cluster, 0, 20);
            cluster.payment().lose("positions");
            putBackupBack(cluster);
            cluster.run("up").succeeded();
            Run refused = cluster.run("recover");
            assertThat(refused.exitCode()).isOne();
            assertThat(refused.err()).contains("add --forget-lost-orders");
            assertThat(cluster.run("recover", "--forget-lost-orders")
                            .succeeded()
                            .out())
                    .contains("more orders may be lost");

            cluster.payment().lose("fences");
            JsonNode waiting = place(cluster, 100, 101).getFirst();
            await().atMost(Run.PATIENCE)
                    .until(() -> cluster.run("status").out().contains("payment-r0 has lost the fence"));
            assertThat(cluster.payment().executed(waiting)).isEmpty();
            assertThat(cluster.run("recover").succeeded().err()).contains("has parked: 1");
            cluster.storefront(0).awaitField(waiting, "reason", "restored");
            assertThat(cluster.payment().executed(waiting)).isEmpty();
            cluster.run("recover", "--replay").succeeded();
            cluster.storefront(0).awaitField(waiting, "charge", "charged");
            placeAndCharge(cluster, 101, 121);
        }
    }

    @Test
    void afterAPowerCutInAnOutageStuckOrdersAreReadAndNoneIsLookedUp() throws Exception {
        try (var cluster = TestCluster.up(dir, SMALL[0], SMALL[1], "--retry-budget=2s")) {
            placeAndCharge(cluster, 0, 10);
            cluster.payment().setFaults(DOWN);
            List<JsonNode> stuck = place(cluster, 10, 110).stream()
                    .map(order -> cluster.storefront(0).awaitField(order, "status", "stuck"))
                    .toList();
            IntStream.range(0, TestCluster.NODES).forEach(cluster::kill);
            long lookUpsBefore = lookUps(cluster);

            assertThat(cluster.run("up").succeeded().out()).contains("Orders are accepted");
            Storefront shop = cluster.storefront(1);
            assertThat(stuck).allSatisfy(order -> assertThat(shop.read(order)).isEqualTo(order));
            await().atMost(Run.PATIENCE)
                    .untilAsserted(
                            () -> assertThat(cluster.run("status").succeeded().out())
                                    .contains("payment-r0 has not taken the fence"));
            assertThat(cluster.run("recover").succeeded().out()).doesNotContain("Recovered");

            cluster.payment().setFaults("[]");
            cluster.awaitPaymentUp();
            cluster.run("dead-letters", "replay", "--yes").succeeded();
            for (JsonNode order : stuck) {
                shop.awaitField(order, "charge", "charged");
                assertThat(cluster.payment().executed(order)).containsExactly("authorize", "capture");
            }
            assertThat(lookUps(cluster)).isEqualTo(lookUpsBefore);
        }
    }

    private static void requireRecovered(TestCluster cluster, List<JsonNode> orders, int lost) throws Exception {
        JsonNode found = cluster.run("recover", "--json").succeeded().json();
        assertThat(found.path("recovered_shards")).hasSize(4);
        assertThat(found.path("lost").asInt()).isEqualTo(lost);
        List<JsonNode> repeated = place(cluster, 0, orders.size());
        for (int i = 0; i < orders.size(); i++) {
            JsonNode read = cluster.storefront(2).awaitField(orders.get(i), "charge", "charged");
            for (String field : List.of("id", "status", "total", "currency", "tracking_number")) {
                assertThat(List.of(read.path(field), repeated.get(i).path(field)))
                        .containsOnly(orders.get(i).path(field));
            }
            assertThat(read.path("version").asLong())
                    .isGreaterThanOrEqualTo(orders.get(i).path("version").asLong());
        }
        assertThat(cluster.payment().stats().at("/executed/authorize").asInt()).isEqualTo(orders.size());
        assertThat(cluster.payment().stats().at("/executed/capture").asInt()).isEqualTo(orders.size());
        assertThat(cluster.warehouse().stats().at("/executed/book").asInt()).isEqualTo(orders.size());
    }

    private static List<JsonNode> place(TestCluster cluster, int from, int to) {
        Storefront shop = cluster.storefront(0);
        return IntStream.range(from, to)
                .mapToObj(
                        number -> Storefront.body(shop.place("customer-" + number, "key-" + number, Basket.PLAIN), 202))
                .toList();
    }

    private static List<JsonNode> placeAndCharge(TestCluster cluster, int from, int to) {
        Storefront shop = cluster.storefront(0);
        return place(cluster, from, to).stream()
                .map(order -> shop.awaitField(order, "charge", "charged"))
                .toList();
    }

    private static long lookUps(TestCluster cluster) throws IOException {
        return cluster.payment().stats().at("/operations/lookup").asLong(0)
                + cluster.warehouse().stats().at("/operations/lookup").asLong(0);
    }

    private void takeBackup(TestCluster cluster) throws Exception {
        cluster.run("down").succeeded();
        for (int node = 0; node < TestCluster.NODES; node++) {
            shell("cp", "-a", cluster.dataDir(node), backup);
        }
        cluster.run("up").succeeded();
    }

    private void putBackupBack(TestCluster cluster) throws Exception {
        cluster.run("down").succeeded();
        for (int node = 0; node < TestCluster.NODES; node++) {
            Path folder = cluster.dataDir(node);
            shell("rm", "-r", folder);
            shell("cp", "-a", backup.resolve(folder.getFileName()), folder);
        }
    }

    private static void shell(Object... words) throws Exception {
        Run.of(new ProcessBuilder(List.of(words).stream().map(Object::toString).toList()), "")
                .succeeded();
    }
}
