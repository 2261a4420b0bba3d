package larkspur.intake.storefront;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import larkspur.events.OrderRef;
import larkspur.events.v1.Basket;
import larkspur.intake.orders.Stamps;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.KeySearch;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Status;
import org.junit.jupiter.api.Test;

class KeySearchesTest {
    private static final long ACCEPTED_MILLIS = 1_800_000_000_000L;

    @Test
    void aKeyThatWasMadeAfterAnArchivedOrderWithoutADigestIsNewIfItsBasketDiffers() {
        assertThat(search(Duration.ofSeconds(30), "teapot").getKeySearch().getFoundNothing())
                .isTrue();
    }

    /** The first may be a repeat from a clock that is fast, and the second the same key with other content. */
    @Test
    void anyOtherKeyMayBeThatOrdersOwn() {
        assertThat(search(Duration.ofMinutes(45), "mug").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        assertThat(search(Duration.ofSeconds(-1), "teapot").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    /** Release 0.5.0 archived an order without its digest if a refund had brought it back after its key had gone. */
    private static Reply search(Duration keyAfterOrder, String sku) {
        Copy archived = Copy.newBuilder()
                .setKey(OrderRef.of("ada", Stamps.firstAt(ACCEPTED_MILLIS)).key())
                .setRow(OrderRow.newBuilder()
                        .setBasket(basketOf("mug"))
                        .setStatus(Status.CONFIRMED)
                        .build()
                        .toByteString())
                .build();
        long keyMillis = ACCEPTED_MILLIS + keyAfterOrder.toMillis();
        PlaceOrder order = PlaceOrder.newBuilder()
                .setCustomer("ada")
                .setIdempotencyKey(new UUID(keyMillis << 16 | 0x7000, Long.MIN_VALUE).toString())
                .setBasket(basketOf(sku))
                .build();
        Reply searching =
                Reply.newBuilder().setKeySearch(KeySearch.getDefaultInstance()).build();
        return KeySearches.afterPage(order, searching, List.of(archived), true);
    }

    private static ByteString basketOf(String sku) {
        Basket.Builder basket = Basket.newBuilder().setCurrency("USD");
        basket.addLinesBuilder().setSku(sku).setQuantity(1).setUnitPrice(100);
        return basket.build().toByteString();
    }
}
