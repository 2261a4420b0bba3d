package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Request;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** A call in flight keeps its order's basket in memory, even if it doesn't send the basket. */
class BasketsInFlightTest {
    private static final int ORDERS = 1500;
    private static final int BASKET_BYTES = 64 << 10;
    private static final Basket BASKET = Basket.newBuilder()
            .addLines(Line.newBuilder().setSku("TEA").setQuantity(1).setUnitPrice(1999))
            .setCurrency("EUR")
            .setShipTo(Address.newBuilder().setName("a".repeat(BASKET_BYTES)))
            .build();
    private static final Map<String, String> YES = Map.of(
            "/v1/authorize", "authorized", "/v1/reserve", "reserved", "/v1/book", "booked", "/v1/capture", "captured");

    private final LoneNode node = new LoneNode(List.of(), Optional.empty(), 2 * ORDERS, this::provider);
    private boolean warehouseBusy = true;

    @Test
    void slowCapturesHoldABoundedNumberOfBaskets() {
        node.slowDown("/v1/capture", Duration.ofSeconds(8));
        for (int order = 0; order < ORDERS; order++) {
            node.ask(Request.newBuilder()
                    .setPlace(PlaceOrder.newBuilder()
                            .setCustomer("ada")
                            .setIdempotencyKey("key" + order)
                            .setPaymentToken("tok")
                            .setBasket(BASKET.toByteString())));
        }
        node.run(Duration.ofSeconds(5));
        warehouseBusy = false;
        long mostBytes = 0;
        for (int second = 0; second < 120; second++) {
            node.run(Duration.ofSeconds(1));
            mostBytes = Math.max(mostBytes, node.bytesOfSlotBodies());
        }

        assertThat(node.ask(Request.newBuilder().setReadBacklog(true)).getBacklog())
                .extracting(Backlog::getSettled, Backlog::getFinishing)
                .containsExactly((long) ORDERS, 0L);
        // Payment has room for 32 MiB. The warehouse answers at once, and so adds little.
        assertThat(mostBytes).isBetween(16L << 20, 40L << 20);
    }

    private HttpClient.Result provider(HttpRequest request) {
        if (warehouseBusy && request.path().equals("/v1/reserve")) {
            return LoneNode.refusal(429, request);
        }
        String body = "{\"result\": \"%s\", \"tracking_number\": \"T1\", \"expires_at\": \"2027-01-12T12:00:00Z\"}"
                .formatted(YES.get(request.path()));
        return HttpResponse.of(200, "application/json", body.getBytes(UTF_8));
    }
}
