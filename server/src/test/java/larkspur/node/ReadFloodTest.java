package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import larkspur.api.Cluster;
import larkspur.api.Keys;
import larkspur.api.RecordedExchange;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Request;
import larkspur.orders.RulesBench;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** One customer reads far more than a node can hold. */
class ReadFloodTest {
    private static final ByteString LARGE = Basket.newBuilder()
            .addAllLines(Collections.nCopies(
                    100,
                    Line.newBuilder().setSku("é".repeat(255)).setQuantity(1).build()))
            .setCurrency("USD")
            .build()
            .toByteString();

    private final LoneNode node = new LoneNode(List.of(), Optional.empty(), 10_000, ReadFloodTest::takeOnlyNotes);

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
    void aFloodOfCancellationsIsRefusedLikeOneOfReads() {
        Request cancel = cancel(placeWaiting("k"));
        assertThat(node.ask(cancel.toBuilder()).hasOrder()).isTrue();

        var flood = node.askAtOnce(Collections.nCopies(1000, cancel), Duration.ZERO);
        var other = node.askAtOnce(List.of(list("alice", "")), Duration.ZERO);
        node.run(Duration.ofSeconds(4));

        assertThat(Collections.frequency(flood, Cluster.Undecided.OVERLOADED)).isBetween(950, 990);
        assertThat(other).singleElement().isInstanceOf(Cluster.Answered.class);
        assertThat(node.heldBytes()).isZero();
    }

    @Test
    void aFloodOfRepeatsIsRefusedLikeOneOfReads() {
        place("alice", "k");

        var flood =
                node.askAtOnce(Collections.nCopies(200, placing("alice", "k").build()), Duration.ZERO);
        var fresh = node.askAtOnce(List.of(placing("alice", "another").build()), Duration.ZERO);
        node.run(Duration.ofSeconds(4));

        assertThat(Collections.frequency(flood, Cluster.Undecided.OVERLOADED)).isBetween(150, 190);
        assertThat(fresh).singleElement().isInstanceOf(Cluster.Answered.class);
        assertThat(node.heldBytes()).isZero();
    }

    @Test
    void aStepOfTheListOfWaitsReadsFewLargeOrders() {
        IntStream.range(0, 20).forEach(i -> placeWaiting("k" + i));

        Request.Builder step = Request.newBuilder();
        step.getListOpenWaitsBuilder().setFrom(OrderKeys.startOf(0)).setLimit(100);

        assertThat(node.ask(step).getOpenWaits().getWaitsList()).hasSize(6);
    }

    /** They come past the API, as forwarded ones do. */
    @Test
    void largeOrdersThatWaitOnTheirLeaderAreChargedThere() {
        place("bob", "k");

        var flood = node.askAtOnce(
                IntStream.range(0, 2000)
                        .mapToObj(i -> placing("alice", "k" + i).build())
                        .toList(),
                Duration.ZERO);

        assertThat(node.heldBytes()).isBetween(30L << 20, 50L << 20);
        assertThat(flood).hasSizeGreaterThan(1000).containsOnly(Cluster.Undecided.OVERLOADED);
        node.run(Duration.ofSeconds(4));
        assertThat(node.heldBytes()).isZero();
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

    @Test
    void aLongPollWhoseCallerHangsUpGivesItsMemoryBack() {
        String path = "/v1/customers/alice/orders/" + place("alice", "k").getId() + "?after_version=999&wait=60s";
        var poll = new RecordedExchange(HttpRequest.get(path, Headers.of("authorization", "Bearer shop-key")));
        node.newApi(Keys.of("shop-key", "ops-key")).handle(poll);
        node.run(Duration.ofSeconds(5));
        assertThat(poll.responses()).isEmpty();

        poll.onHangUp().get().run();
        node.run(Duration.ofSeconds(1));

        assertThat(node.heldBytes()).isZero();
        assertThat(poll.responses()).extracting(HttpResponse::status).containsExactly(200);
    }

    private Order place(String customer, String key) {
        return node.ask(placing(customer, key)).getOrder();
    }

    private Order placeWaiting(String key) {
        Basket.Builder waits = Basket.newBuilder()
                .addWaits(WaitTerms.newBuilder().setName("release").setTimeoutMillis(3_600_000));
        Request.Builder request = placing("alice", key);
        request.getPlaceBuilder().setBasket(LARGE.concat(waits.build().toByteString()));
        return node.ask(request).getOrder();
    }

    private static Request.Builder placing(String customer, String key) {
        return Request.newBuilder()
                .setPlace(PlaceOrder.newBuilder()
                        .setCustomer(customer)
                        .setIdempotencyKey(key)
                        .setBasket(LARGE));
    }

    private static HttpResponse takeOnlyNotes(HttpRequest call) {
        return !List.of("/v1/authorize", "/v1/reserve").contains(call.path())
                ? HttpResponse.of(200, "application/json", "{\"result\": \"nothing\"}".getBytes(StandardCharsets.UTF_8))
                : null;
    }

    private static Request cancel(Order order) {
        return Request.newBuilder()
                .setCancel(RulesBench.nameOf(order))
                .setByStorefront(true)
                .build();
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
