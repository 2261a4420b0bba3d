package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import larkspur.client.Address;
import larkspur.client.Adjustment;
import larkspur.client.Line;
import larkspur.client.NewOrder;
import larkspur.client.Order;
import larkspur.client.OrderClient;
import larkspur.client.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A marketplace's orders through the Java client, before and after they are archived. */
class RealOrdersIT {
    private static final String CUSTOMER = "auth0|a+b/c d%" + "🌸".repeat(241);
    private static final Address ADDRESS =
            Address.of("Zoë", "1 Nathan Road", "Kowloon", null, "HK").withContact("+852 5555 0100", "zoe@example.com");
    private static final NewOrder LONGEST = new NewOrder(
                    IntStream.range(0, 1000)
                            .mapToObj(line -> new Line("SKU-" + line, 2, 100, Map.of("seller", "s".repeat(180) + line)))
                            .toList(),
                    "HKD",
                    "tok_123",
                    ADDRESS)
            .withAdjustments(new Adjustment(Adjustment.Kind.SHIPPING, 900))
            .withMetadata(Map.of("gift_message", "Dear \"Zoë\",\nenjoy", "campaign", ""));
    private static final NewOrder FREE = new NewOrder(List.of(new Line("TEAPOT-1", 1, 500)), "HKD", null, ADDRESS)
            .withAdjustments(new Adjustment(Adjustment.Kind.DISCOUNT, -500, "SPRING"));
    private static final NewOrder DECLINED =
            new NewOrder(FREE.lines(), "HKD", "tok_decline_authentication_required", ADDRESS);

    @Test
    void ordersKeepAllThatWasSentAndWhatTheProviderSaid(@TempDir Path dir) throws Exception {
        try (var cluster = TestCluster.up(
                        dir.resolve("shop"),
                        "--archive=" + dir.resolve("archive"),
                        "--archive-keeps-copies",
                        "--archive-after=1s");
                var client = OrderClient.connect(
                        List.of(cluster.url(0)),
                        cluster.file().path("storefront_key").asString())) {
            Order longest = finish(client, "longest", LONGEST);
            Order free = finish(client, "free", FREE);
            Order declined = finish(client, "declined", DECLINED);

            assertThat(longest).extracting(Order::total, Order::charge).containsExactly(200_900L, Order.Charge.CHARGED);
            assertThat(longest.paymentReference()).startsWith("pay_");
            assertThat(free)
                    .extracting(Order::status, Order::total, Order::charge, Order::paymentReference)
                    .containsExactly(Order.Status.CONFIRMED, 0L, Order.Charge.UNCHARGED, null);
            assertThat(declined.declineCode()).isEqualTo("authentication_required");

            await().atMost(Run.PATIENCE).until(() -> archived(cluster) >= 3);
            assertThat(client.list(CUSTOMER, 10, null).orders()).containsExactly(declined, free, longest);
            assertThat(client.place(CUSTOMER, "longest", LONGEST)).isEqualTo(new Placement.Accepted(longest, true));
            assertThat(client.place(CUSTOMER, "free", FREE)).isEqualTo(new Placement.Accepted(free, true));
            assertThat(client.find(longest.id())).hasValue(longest);
            assertThatThrownBy(() -> client.find("ord_" + "0".repeat(20))).hasMessageContaining("order_unknown");
            assertThat(client.find("ord_0")).isEmpty();
            assertThat(cluster.run("export", "--accepted-from=" + free.acceptedAt())
                            .succeeded()
                            .out()
                            .lines()
                            .map(Json.MAPPER::readTree))
                    .allMatch(order -> order.path("customer").asString().equals(CUSTOMER))
                    .extracting(order -> order.path("id").asString())
                    .containsExactlyInAnyOrder(free.id(), declined.id());
        }
    }

    private static Order finish(OrderClient client, String key, NewOrder sent) {
        Placement placed = await().atMost(Run.PATIENCE)
                .until(() -> client.place(CUSTOMER, key, sent), Placement.Accepted.class::isInstance);
        String id = ((Placement.Accepted) placed).order().id();
        Order order = await().atMost(Run.PATIENCE)
                .until(
                        () -> client.read(CUSTOMER, id).orElseThrow(),
                        seen -> seen.isFinal() && seen.charge() != Order.Charge.CHARGING && !seen.awaitsDispatch());
        assertThat(new NewOrder(
                        order.lines(),
                        order.currency(),
                        sent.paymentToken(),
                        order.shipTo(),
                        order.adjustments(),
                        order.metadata()))
                .isEqualTo(sent);
        return order;
    }

    private static double archived(TestCluster cluster) throws IOException {
        String name = "larkspur_archive_orders_total ";
        double orders = 0;
        for (int node = 0; node < TestCluster.NODES; node++) {
            try (var metrics = cluster.url(node).resolve("/metrics").toURL().openStream()) {
                orders += new String(metrics.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.startsWith(name))
                        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                        .sum();
            }
        }
        return orders;
    }
}
