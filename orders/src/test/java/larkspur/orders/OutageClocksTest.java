package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import larkspur.events.v1.Checkout;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Request;
import larkspur.spi.v1.Envelope;
import larkspur.spi.v1.OutageClock;
import org.junit.jupiter.api.Test;

/** What orders make of the ticks of payment's outage clock. */
class OutageClocksTest {
    private static final long TICK_MILLIS = 250;

    private final RulesBench bench = new RulesBench(1, 100);
    private final OutageClock.Builder clock = OutageClock.newBuilder();

    @Test
    void anOutageThatIsHeardOfLateCountsOnlyForTheOrdersThatWereThere() {
        Order early = bench.place("early");
        turn(true);
        run(2000);
        bench.deliverAll();
        // The link to intake is cut from here on.
        run(8000);
        turn(false);
        pass(3000);
        assertThat(bench.read(early).getReason()).isEqualTo(Reason.DELAYED);
        Order late = bench.place("late");

        bench.deliverAll();

        assertThat(bench.read(late))
                .extracting(Order::getAttempt, Order::getReason)
                .containsExactly(1, Reason.DELAYED);
        assertThat(bench.read(early).getAttempt()).isBetween(4, 5);
    }

    @Test
    void anOutageCountsInFullThoughItsStepsClockIsAnHourBehind() {
        Order order = bench.place("key");
        pass(10_000);
        turn(true);
        bench.deliverAll();
        clock.setOrigin(clock.getOrigin() - 3_600_000);
        for (int tick = 0; tick < 8; tick++) {
            run(TICK_MILLIS);
            bench.deliverAll();
        }

        assertThat(bench.read(order).getAttempt()).isBetween(2, 3);
    }

    @Test
    void anOrderThatWasDelayedGetsANewVersionWhenTheOutageEnds() {
        Order order = bench.place("key");
        turn(true);
        run(20_000);
        bench.deliverAll();
        pass(11_000);
        assertThat(bench.read(order).getReason()).isEqualTo(Reason.DELAYED);
        run(TICK_MILLIS);
        bench.deliverAll();
        Order blaming = bench.read(order);

        turn(false);
        bench.deliverAll();

        assertThat(blaming.getReason()).isEqualTo(Reason.PAYMENT_UNAVAILABLE);
        assertThat(bench.read(order).getVersion()).isGreaterThan(blaming.getVersion());
    }

    @Test
    void eachVersionShowsTheSameWhileLateTicksComeIn() {
        Order order = bench.place("key");
        turn(true);
        run(500);
        bench.deliverAll();
        run(12_000);
        assertThat(bench.read(order).getReason()).isEqualTo(Reason.DELAYED);

        Map<Long, Order> byVersion = new HashMap<>();
        for (Deque<Envelope> ticks : bench.intake.waitingSenders()) {
            while (!ticks.isEmpty()) {
                bench.intake.hear(ticks.remove());
                Order shown = bench.read(order);
                assertThat(shown).isEqualTo(byVersion.computeIfAbsent(shown.getVersion(), _ -> shown));
            }
        }
        assertThat(byVersion).hasSizeGreaterThan(1);
    }

    @Test
    void anOrderThatWaitsForAnotherCardBlamesNoOutage() {
        Request.Builder request = RulesBench.placing(
                "key",
                basket -> basket.setCheckout(Checkout.newBuilder().setTries(2).setTimeoutMillis(60_000)));
        Order order = bench.ask(request).getOrder();
        turn(true);
        run(2000);

        bench.payment.answer("declined");

        assertThat(bench.read(order))
                .extracting(Order::getWaitsCount, Order::getReason, Order::getNextAttemptAt)
                .containsExactly(1, Reason.NO_REASON, 0L);
    }

    private void turn(boolean down) {
        clock.setDown(down).setChanges(clock.getChanges() + 1).setOrigin(bench.wallMillis - clock.getDownMillis());
        tell();
    }

    private void run(long millis) {
        for (long left = millis; left > 0; left -= TICK_MILLIS) {
            pass(TICK_MILLIS);
            clock.setDownMillis(clock.getDownMillis() + TICK_MILLIS);
            tell();
        }
    }

    private void pass(long millis) {
        bench.wallMillis += millis;
        bench.elapsedMillis += millis;
    }

    private void tell() {
        bench.payment.caller().onOutage(bench.payment, clock.build());
    }
}
