package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import larkspur.engine.v1.StoredTask;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.spi.Bytes;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** Two orders wait for payment, and the row of the first one's call is spoilt. */
class UnreadableTaskTest {
    private static final ByteString NONSENSE = ByteString.fromHex("ffff");

    private final List<String> authorizations = new ArrayList<>();
    private LoneNode node;

    @Test
    void aCallThatCannotBeReadIsADeadLetterThatAnOperatorCanCancel() {
        restartWith(row -> {
            StoredTask.Builder task = Bytes.decode(StoredTask.parser(), row).toBuilder();
            task.getCallBuilder().setRequest(NONSENSE);
            return task.build().toByteString();
        });
        DeadLetter letter = node.ask(Request.newBuilder()
                        .setReadDeadLetters(ListDeadLetters.newBuilder().setLimit(1)))
                .getDeadLetters()
                .getDeadLetters(0);
        node.ask(Request.newBuilder().setReplay(letter.getOrder()));
        node.run(Duration.ofSeconds(5));
        node.ask(Request.newBuilder().setCancel(letter.getOrder()));

        assertThat(letter.getError()).contains("authorize", "lost", "cancel");
        assertThat(statuses()).containsExactlyInAnyOrder(Status.CANCELLED, Status.REJECTED);
        assertThat(authorizations).hasSize(1);
    }

    @Test
    void aRowThatNamesNoOrderHoldsUpNoOther() {
        restartWith(_ -> NONSENSE);

        assertThat(statuses()).contains(Status.REJECTED);
    }

    @Test
    void aRowThatNamesNoOrderDoesNotLeaveItsOwnOrderPending() {
        restartWith(_ -> NONSENSE);

        assertThat(statuses()).containsExactlyInAnyOrder(Status.STUCK, Status.REJECTED);
    }

    private void restartWith(UnaryOperator<ByteString> spoil) {
        node = new LoneNode(List.of(), Optional.empty(), request -> LoneNode.refusal(503, request));
        statuses();
        node.run(Duration.ofMillis(200));
        List<String> rows = new ArrayList<>(node.rows());
        String row = rows.stream()
                .filter(each -> each.startsWith("payment T"))
                .findFirst()
                .orElseThrow();
        int value = row.lastIndexOf(' ') + 1;
        ByteString spoilt = spoil.apply(ByteString.fromHex(row.substring(value)));
        rows.set(rows.indexOf(row), row.substring(0, value) + HexFormat.of().formatHex(spoilt.toByteArray()));

        node = new LoneNode(rows, Optional.empty(), this::declining);
        node.run(Duration.ofSeconds(10));
    }

    private HttpClient.Result declining(HttpRequest request) {
        boolean authorizes = request.method().equals("POST") && request.path().equals("/v1/authorize");
        if (authorizes) {
            authorizations.add(new String(request.body(), UTF_8));
        }
        String body = "{\"verdicts\": [], \"result\": \"" + (authorizes ? "declined" : "nothing") + "\"}";
        return HttpResponse.of(200, "application/json", body.getBytes(UTF_8));
    }

    /** Places the orders, or repeats their keys. */
    private List<Status> statuses() {
        return List.of(place("first").getStatus(), place("second").getStatus());
    }

    private Order place(String key) {
        return node.ask(Request.newBuilder()
                        .setPlace(PlaceOrder.newBuilder()
                                .setCustomer("ada")
                                .setIdempotencyKey(key)
                                .setPaymentToken("tok_1")
                                .setBasket(Basket.newBuilder()
                                        .setCurrency("EUR")
                                        .addLines(Line.newBuilder()
                                                .setSku("TEA")
                                                .setQuantity(1)
                                                .setUnitPrice(1))
                                        .build()
                                        .toByteString())))
                .getOrder();
    }
}
