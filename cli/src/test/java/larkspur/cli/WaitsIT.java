package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import larkspur.client.Address;
import larkspur.client.Adjustment;
import larkspur.client.Amendment;
import larkspur.client.Change;
import larkspur.client.Line;
import larkspur.client.NewOrder;
import larkspur.client.Order;
import larkspur.client.OrderClient;
import larkspur.client.Placement;
import larkspur.client.WaitTerms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Orders that wait, on real processes. */
class WaitsIT {
    private static final String SECRET = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSwMfKQ9r8GKYo=";

    @Test
    void theExampleOfAFraudServiceDecidesOrdersAndAnAnalystPassesTheRest(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = TestCluster.up(dir, "--shards=2");
                OrderClient shop = OrderClient.connect(List.of(cluster.url(0)), storefrontKey(cluster))) {
            Process service = startService(cluster);
            try (BufferedReader output = service.inputReader()) {
                String port = output.readLine().replace("Listening on port ", "");
                cluster.runTyping(SECRET, "settings", "feed=http://127.0.0.1:" + port, "feed-secret=-")
                        .succeeded();
                await().atMost(Run.PATIENCE)
                        .until(() -> cluster.api()
                                        .get("/v1/cluster")
                                        .at("/feed/shards_on")
                                        .asInt()
                                == 2);

                Order small = place(shop, 1999);
                Order doubtful = place(shop, 100_000);
                Order huge = place(shop, 1_000_000);

                assertThat(shop.awaitFinal(small, Run.PATIENCE, _ -> {}).waits())
                        .extracting(Order.Wait::state, Order.Wait::by, Order.Wait::note)
                        .containsExactly(tuple(Order.Wait.State.PASSED, "storefront", "Small order"));
                assertThat(shop.awaitFinal(huge, Run.PATIENCE, _ -> {}).status())
                        .isEqualTo(Order.Status.CANCELLED);
                assertThat(shop.pass("ada", huge.id(), "fraud")).isInstanceOf(Change.Refused.class);
                assertThat(output.readLine()).isEqualTo("Left to an analyst: " + doubtful.id());
                assertThat(cluster.run("status").out()).contains("1 waiting");
                cluster.kill(2);
                await().atMost(Run.PATIENCE)
                        .until(() -> shop.pass("ada", doubtful.id(), "Fraud") instanceof Change.Accepted);
                assertThat(shop.awaitFinal(doubtful, Run.PATIENCE, _ -> {}).status())
                        .isEqualTo(Order.Status.CONFIRMED);
            } finally {
                service.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void theJavaClientChangesOnlyWhatItsAmendmentNames(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = TestCluster.up(dir, "--nodes=1", "--shards=1", "--warm-up=0s");
                OrderClient shop = OrderClient.connect(List.of(cluster.url(0)), storefrontKey(cluster))) {
            cluster.warehouse().setStock("CUP", 1);
            Address office = Address.of("A. Shopper", "2 Low Street", "Leeds", "54321", "US");
            NewOrder basket = new NewOrder(
                            List.of(new Line("CUP", 3, 1000)),
                            "USD",
                            "tok_123",
                            Address.of("A. Shopper", "1 High Street", "Springfield", "12345", "US"))
                    .withAdjustments(new Adjustment(Adjustment.Kind.TAX, 300, null))
                    .withWaits(WaitTerms.of("grace", WaitTerms.Before.STOCK, Duration.ofDays(1), WaitTerms.Then.PASS))
                    .withOnShortage(Duration.ofDays(1));
            Order order = ((Placement.Accepted) shop.place("ada", "key", basket)).order();

            assertThat(shop.pass("ada", order.id(), "grace", Amendment.ofAddress(office)))
                    .isInstanceOf(Change.Accepted.class);
            Order found = await().atMost(Run.PATIENCE)
                    .until(
                            () -> shop.refresh(order).orElseThrow(),
                            seen -> !seen.shortLines().isEmpty());
            assertThat(found.total()).isEqualTo(3300);
            Amendment one = Amendment.ofQuantities(List.of(1));
            assertThat(shop.pass("ada", order.id(), "shortage", one))
                    .as("without a new tax")
                    .isInstanceOf(Change.Refused.class);
            assertThat(shop.pass("ada", order.id(), "shortage", one.withAdjustments()))
                    .isInstanceOf(Change.Accepted.class);

            assertThat(shop.awaitFinal(order, Run.PATIENCE, _ -> {}))
                    .extracting(Order::status, Order::total, Order::originalTotal, Order::shipTo)
                    .containsExactly(Order.Status.CONFIRMED, 1000L, 3300L, office);
        }
    }

    private static Order place(OrderClient shop, long price) {
        NewOrder order = new NewOrder(
                        List.of(new Line("TEAPOT-1", 1, price)),
                        "USD",
                        "tok_123",
                        Address.of("A. Shopper", "1 High Street", "Springfield", "12345", "US"))
                .withWaits(WaitTerms.of("fraud", WaitTerms.Before.STOCK, Duration.ofDays(1), WaitTerms.Then.CANCEL));
        Placement placed = await().atMost(Run.PATIENCE)
                .until(
                        () -> shop.place("ada", "key-" + price, order),
                        answer -> !(answer instanceof Placement.Undecided));
        return ((Placement.Accepted) placed).order();
    }

    private static Process startService(TestCluster cluster) throws Exception {
        ProcessBuilder service = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        "target/larkspur/lib/*",
                        "../examples/fraud/FraudService.java",
                        cluster.url(0).toString(),
                        "0")
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        service.environment().put("STOREFRONT_KEY", storefrontKey(cluster));
        service.environment().put("FEED_SECRET", SECRET);
        return service.start();
    }

    private static String storefrontKey(TestCluster cluster) throws Exception {
        return cluster.file().path("storefront_key").asString();
    }
}
