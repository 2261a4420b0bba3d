package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import larkspur.api.Cluster;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Request;
import larkspur.orders.RulesBench;
import org.junit.jupiter.api.Test;

/** One customer reads far more than a node can hold. */
class ReadFloodTest {
    private static final Basket LARGE = Basket.newBuilder()
            .addAllLines(Collections.nCopies(
                    100,
                    Line.newBuilder().setSku("é".repeat(255)).setQuantity(1).build()))
            .setCurrency("USD")
            .build();

    private final LoneNode node = new LoneNode(List.of(), Optional.empty(), _ -> null);

    @Test
    void aPageOfLargeOrdersIsShortAndItsCursorLeadsToTheRest() {
        List<String> placed = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            placed.addFirst(place("alice", "k" + i).getId());
        }
        OrderPage first = node.ask(list("alice", "").toBuilder()).getOrders();
        OrderPage second =
                node.ask(list("alice", first.getNextCursor()).toBuilder()).getOrders();

        assertThat(first.getOrdersList()).extracting(Order::getId).isEqualTo(placed.subList(0, 6));
        assertThat(second.getOrdersList()).extracting(Order::getId).isEqualTo(placed.subList(6, 8));
        assertThat(second.getNextCursor()).isEmpty();
    }

    @Test
    void aFloodOfListsIsRefusedWhileAnotherCustomerIsServed() {
        place("alice", "k");
        place("bob", "k");
        var flood = node.askAtOnce(Collections.nCopies(1000, list("alice", "")), Duration.ZERO);
        var other = node.askAtOnce(List.of(list("bob", "")), Duration.ZERO);
        node.run(Duration.ofSeconds(1));

        assertThat(Collections.frequency(flood, Cluster.Undecided.OVERLOADED)).isBetween(950, 990);
        assertThat(other).singleElement().isInstanceOf(Cluster.Answered.class);
        assertThat(node.heldBytes()).isZero();
        assertThat(node.ask(list("alice", "").toBuilder()).getOrders().getOrdersList())
                .hasSize(1);
    }

    @Test
    void oneCustomerCannotTakeAllTheWaits() {
        Request alices = waitFor(place("alice", "k"));
        Request bobs = waitFor(place("bob", "k"));
        var flood = node.askAtOnce(Collections.nCopies(100_000, alices), Duration.ofSeconds(1));
        var other = node.askAtOnce(List.of(bobs), Duration.ofSeconds(2));
        node.run(Duration.ofSeconds(4));

        assertThat(other).singleElement().isInstanceOf(Cluster.Answered.class);
        assertThat(flood.size()).isEqualTo(100_000);
        assertThat(node.heldBytes()).isZero();
    }

    private Order place(String customer, String key) {
        return node.ask(Request.newBuilder()
                        .setPlace(PlaceOrder.newBuilder()
                                .setCustomer(customer)
                                .setIdempotencyKey(key)
                                .setBasket(LARGE.toByteString())))
                .getOrder();
    }

    private static Request list(String customer, String cursor) {
        return Request.newBuilder()
                .setList(ListOrders.newBuilder()
                        .setCustomer(customer)
                        .setLimit(100)
                        .setCursor(cursor))
                .build();
    }

    private static Request waitFor(Order order) {
        return Request.newBuilder()
                .setRead(ReadOrder.newBuilder()
                        .setOrder(RulesBench.nameOf(order))
                        .setAfterVersion(-1))
                .build();
    }
}
