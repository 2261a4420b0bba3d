package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.events.v1.Step;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PassWait;
import larkspur.intake.v1.Request;
import org.junit.jupiter.api.Test;

class ResumedAgesTest {
    private final RulesBench bench = new RulesBench(1, 100);

    @Test
    void anOrderThatIsPendingAfterItsWaitAgesFromTheWaitsEndUntilItIsFinal() {
        Order first = placeWaiting("first");
        Order second = placeWaiting("second");
        bench.elapsedMillis += 30_000;
        assertThat(oldestPendingMillis()).isZero();

        pass(first);
        bench.elapsedMillis += 15_000;
        pass(second);
        bench.elapsedMillis += 5_000;
        assertThat(oldestPendingMillis()).isEqualTo(20_000);

        bench.payment.answer("declined");
        assertThat(oldestPendingMillis()).isEqualTo(5_000);
        bench.payment.answer("declined");
        assertThat(oldestPendingMillis()).isZero();
    }

    private Order placeWaiting(String key) {
        Request.Builder request = RulesBench.placing(
                key,
                basket -> basket.addWaits(WaitTerms.newBuilder()
                        .setName("slip")
                        .setBefore(Step.PAYMENT)
                        .setTimeoutMillis(3_600_000)));
        return bench.ask(request).getOrder();
    }

    private void pass(Order order) {
        bench.decide(Request.newBuilder()
                .setPassWait(
                        PassWait.newBuilder().setOrder(RulesBench.nameOf(order)).setName("slip")));
    }

    private long oldestPendingMillis() {
        return bench.ask(Request.newBuilder().setReadBacklog(true)).getOldestPendingMillis();
    }
}
