package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.intake.orders.HistoryEntries;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.Test;

class LateBookingTimeTest {
    private static final long HOUR = Duration.ofHours(1).toMillis();

    @Test
    void aBookingThatIsHeardOfAfterItsHoldHasExpiredIsNotDatedAtTheConfirmation() {
        RulesBench bench = new RulesBench(1, 1000);
        Order order = bench.place("key");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(bench.wallMillis + HOUR));
        bench.stock.answer("reserved");
        RulesBench.Sent booking = bench.shipping.calls.removeFirst();
        Verdict booked = Verdict.newBuilder().setResult("booked").build();
        bench.shipping.caller().onVerdict(bench.shipping, booking.subject(), booking.call(), booked);
        bench.wallMillis += 2 * HOUR;
        long heardAt = bench.wallMillis;
        bench.deliverAll();

        bench.wallMillis += 24 * HOUR;
        bench.decide(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        bench.payment.answer("nothing");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(bench.wallMillis + 48 * HOUR));
        List.copyOf(bench.intake.redelivered).forEach(bench.intake::hear);

        Order confirmed = bench.read(order);
        assertThat(confirmed.getStatus()).isEqualTo(Status.CONFIRMED);
        assertThat(confirmed.getHistoryList())
                .filteredOn(entry -> HistoryEntries.outcomeOf(entry) == Outcome.BOOKED)
                .map(entry -> HistoryEntries.wallMillisOf(entry, confirmed.getAcceptedAt()))
                .containsExactly(heardAt);
    }
}
