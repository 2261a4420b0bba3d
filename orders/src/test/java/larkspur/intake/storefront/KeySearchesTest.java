package larkspur.intake.storefront;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import larkspur.events.OrderRef;
import larkspur.intake.orders.Stamps;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.KeySearch;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Status;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class KeySearchesTest {
    private static final long ACCEPTED_MILLIS = 1_800_000_000_000L;

    /** Release 0.5.0 archived an order without its digest if a refund had brought it back after its key had gone. */
    @Test
    @ExpectedToFail(value = "An order without a digest matches every key", withExceptions = KnownFailure.class)
    void aKeyThatWasMadeLongAfterAnArchivedOrderWithoutADigestIsNew() {
        Copy archived = Copy.newBuilder()
                .setKey(OrderRef.of("ada", Stamps.firstAt(ACCEPTED_MILLIS)).key())
                .setRow(OrderRow.newBuilder()
                        .setStatus(Status.CONFIRMED)
                        .build()
                        .toByteString())
                .build();
        long keyMillis = ACCEPTED_MILLIS + Duration.ofMinutes(45).toMillis();
        PlaceOrder order = PlaceOrder.newBuilder()
                .setCustomer("ada")
                .setIdempotencyKey(new UUID(keyMillis << 16 | 0x7000, Long.MIN_VALUE).toString())
                .build();
        Reply searching =
                Reply.newBuilder().setKeySearch(KeySearch.getDefaultInstance()).build();

        Reply reply = KeySearches.afterPage(order, searching, List.of(archived), true);

        KnownFailure.of(() -> assertThat(reply.getRefusal()).isNotEqualTo(Refusal.KEY_EXPIRED));
        assertThat(reply.getKeySearch().getFoundNothing()).isTrue();
    }
}
