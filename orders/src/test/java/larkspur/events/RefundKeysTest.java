package larkspur.events;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.events.v1.Refund;
import org.junit.jupiter.api.Test;

class RefundKeysTest {
    /** The restored wish never committed. Its key was sent again after another refund, when less was left. */
    @Test
    void aRestoredWishForTheRestTakesTheAmountThatWasPaid() {
        Refund wish = Refund.newBuilder()
                .setId("ref_1")
                .setRest(true)
                .setAmount(8503)
                .setRequestedAt(8000)
                .setReason("return")
                .build();
        Refund paid = wish.toBuilder()
                .setAmount(7312)
                .setRequestedAt(11_000)
                .setStatus(Refund.Status.REFUNDED)
                .build();

        assertThat(RefundKeys.updated(wish, paid.toBuilder().clearReason().build()))
                .isEqualTo(paid);
    }
}
