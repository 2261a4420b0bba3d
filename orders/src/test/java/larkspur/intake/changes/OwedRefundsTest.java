package larkspur.intake.changes;

import static larkspur.events.v1.Refund.Status.FAILED;
import static larkspur.events.v1.Refund.Status.PENDING;
import static larkspur.events.v1.Refund.Status.REFUNDED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Refund;
import org.junit.jupiter.api.Test;

class OwedRefundsTest {
    private static final long TOTAL = 100;

    @Test
    void aRetryThatIsPaidOrPendingLeavesNothingOwed() {
        assertThat(owed(refund(1, FAILED, 40), refund(2, REFUNDED, 40))).isEmpty();
        assertThat(owed(refund(1, FAILED, 40), refund(2, PENDING, 40))).isEmpty();
    }

    @Test
    void retriesThatFailAreOwedOnce() {
        assertThat(owed(refund(1, FAILED, 40), refund(2, FAILED, 40), refund(3, FAILED, 40)))
                .isEqualTo(Map.of("3", 40L));
    }

    @Test
    void aSmallerRetryLeavesTheRest() {
        assertThat(owed(refund(1, FAILED, 40), refund(2, REFUNDED, 15))).isEqualTo(Map.of("1", 25L));
    }

    @Test
    void aRefundFromBeforeTheFailureIsNoRetry() {
        Refund sentBack = refund(1, FAILED, 40).toBuilder().setSettledAt(99).build();

        assertThat(owed(sentBack, refund(2, REFUNDED, 40))).isEqualTo(Map.of("1", 40L));
    }

    @Test
    void aRefundForSomethingElseIsNoRetry() {
        assertThat(owed(refund(1, FAILED, 40, 0), refund(2, REFUNDED, 40, 1), refund(3, REFUNDED, 5)))
                .isEqualTo(Map.of("1", 40L));
    }

    @Test
    void aRetryMayLeaveTheLinesOutOrAddThem() {
        assertThat(owed(refund(1, FAILED, 40, 0), refund(2, REFUNDED, 40))).isEmpty();
        assertThat(owed(refund(1, FAILED, 40), refund(2, REFUNDED, 40, 0))).isEmpty();
    }

    @Test
    void noMoreIsOwedThanIsLeftOfTheOrder() {
        assertThat(owed(refund(1, FAILED, 40, 0), refund(2, REFUNDED, 90))).isEqualTo(Map.of("1", 10L));
    }

    private static Map<String, Long> owed(Refund... refunds) {
        return OwedRefunds.of(List.of(refunds), TOTAL);
    }

    private static Refund refund(int number, Refund.Status status, long amount, int... lines) {
        Refund.Builder refund = Refund.newBuilder()
                .setId(String.valueOf(number))
                .setStatus(status)
                .setAmount(amount)
                .setRequestedAt(10L * number)
                .setSettledAt(10L * number + 1);
        for (int line : lines) {
            refund.addLines(LineUnits.newBuilder().setLine(line).setQuantity(1));
        }
        return refund.build();
    }
}
