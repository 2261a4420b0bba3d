package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.RefundOrder;
import larkspur.intake.v1.Request;
import org.junit.jupiter.api.Test;

/** The count of refunds that the health report says have failed in the last hour. */
class RecentFailuresTest {
    private final RulesBench bench = new RulesBench(1, 1000);

    @Test
    void aRefundThatFailedHoursAgoIsNotCounted() {
        for (int failure = 0; failure < 5; failure++) {
            bench.elapsedMillis += Duration.ofMinutes(50).toMillis();
            bench.wallMillis += Duration.ofMinutes(50).toMillis();
            failARefund("key-" + failure);
        }

        long recent = bench.ask(Request.newBuilder().setReadBacklog(true)).getRecentlyFailedRefunds();

        assertThat(recent).isPositive();
        assertThat(recent).isEqualTo(2);
    }

    private void failARefund(String key) {
        Order order = bench.place(key);
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.payment.answer("captured");
        bench.decide(Request.newBuilder()
                .setRefund(RefundOrder.newBuilder()
                        .setOrder(RulesBench.nameOf(order))
                        .setKey("refund")));
        bench.payment.answer("not_refunded");
    }
}
