package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.DeadLetterPage;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.orders.RulesBench;
import larkspur.platform.Buckets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Legal input at the ends of the ranges that keys are built from, on a real store. */
class ExtremesTest {
    private static final Basket LARGEST = Basket.newBuilder()
            .addAllLines(Collections.nCopies(
                    100,
                    Line.newBuilder()
                            .setSku("é".repeat(255))
                            .setQuantity(1_000_000)
                            .setUnitPrice(90_071_992)
                            .build()))
            .setCurrency("USD")
            .build();

    /** The provider calls every request invalid, so each order becomes a dead letter. */
    private final LoneNode node = new LoneNode(List.of(), Optional.empty(), request -> LoneNode.refusal(400, request));

    @ParameterizedTest
    @ValueSource(ints = {0, 0xFF, 0xFF00, 0xFFFF})
    void ordersAndDeadLettersAreFoundInEveryBucketAndFromAnyCursor(int bucket) {
        String customer = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "z".repeat(56) + (10_000_000 + number))
                .filter(id -> Buckets.of(id) == bucket)
                .findFirst()
                .orElseThrow();
        Order older = place(customer, "a");
        Order newer = place(customer, "b");
        node.run(Duration.ofSeconds(1));

        String suffix = "%04x".formatted(bucket);
        assertThat(list(customer, "")).containsExactly(newer.getId(), older.getId());
        assertThat(list(customer, newer.getId())).containsExactly(older.getId());
        assertThat(list(customer, "ord_" + "f".repeat(16) + suffix)).hasSize(2);
        assertThat(list(customer, "ord_" + "0".repeat(16) + suffix)).isEmpty();
        assertThat(node.ask(Request.newBuilder()
                                .setRead(ReadOrder.newBuilder()
                                        .setOrder(RulesBench.nameOf(older))
                                        .setAfterVersion(-1)))
                        .getOrder())
                .extracting(Order::getStatus, Order::getTotal, Order::getBasket)
                .containsExactly(Status.STUCK, 9_007_199_200_000_000L, LARGEST.toByteString());

        DeadLetterPage first = letters(ByteString.fromHex("00"));
        assertThat(first.getDeadLetters(0).getOrder()).isEqualTo(RulesBench.nameOf(newer));
        assertThat(letters(first.getNextCursor()).getDeadLetters(0).getOrder()).isEqualTo(RulesBench.nameOf(older));
        assertThat(letters(ByteString.fromHex("ff".repeat(10_000))).getDeadLettersList())
                .isEmpty();
        assertThat(letters(ByteString.fromHex("0003" + "00".repeat(10_000))).getDeadLettersList())
                .hasSize(1);
    }

    private Order place(String customer, String key) {
        return node.ask(Request.newBuilder()
                        .setPlace(PlaceOrder.newBuilder()
                                .setCustomer(customer)
                                .setIdempotencyKey(key)
                                .setBasket(LARGEST.toByteString())))
                .getOrder();
    }

    private List<String> list(String customer, String cursor) {
        return node
                .ask(Request.newBuilder()
                        .setList(ListOrders.newBuilder()
                                .setCustomer(customer)
                                .setLimit(100)
                                .setCursor(cursor)))
                .getOrders()
                .getOrdersList()
                .stream()
                .map(Order::getId)
                .toList();
    }

    private DeadLetterPage letters(ByteString cursor) {
        return node.ask(Request.newBuilder()
                        .setReadDeadLetters(
                                ListDeadLetters.newBuilder().setLimit(1).setCursor(cursor)))
                .getDeadLetters();
    }
}
