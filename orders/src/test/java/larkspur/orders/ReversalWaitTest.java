package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import org.junit.jupiter.api.Test;

/** A replay that waits for the void of its last authorization, while voids are down. */
class ReversalWaitTest {
    private final RulesBench bench = new RulesBench(1, 1000);

    @Test
    void theOrderGetsStuckOnceItsBudgetIsSpent() {
        Order order = replayBehindAVoid();

        spendTheBudget();

        assertThat(bench.read(order).getStatus()).isEqualTo(Status.STUCK);
    }

    @Test
    void aWaitFromBeforeARecoveryMakesNoOrderStuck() {
        Order order = replayBehindAVoid();
        bench.timeline++;

        spendTheBudget();

        assertThat(bench.read(order).getStatus()).isEqualTo(Status.REPLAYING);
    }

    private Order replayBehindAVoid() {
        Order order = bench.place("key");
        bench.payment.abandon(true);
        bench.ask(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        bench.deliverAll();
        return order;
    }

    private void spendTheBudget() {
        for (int second = 0; second < 10; second++) {
            bench.elapsedMillis += 1000;
            bench.payment
                    .caller()
                    .watchFollowUps(
                            piece -> Optional.of(piece.test(bench.payment)),
                            _ -> true,
                            _ -> true,
                            Duration.ofSeconds(1));
            bench.deliverAll();
        }
    }
}
