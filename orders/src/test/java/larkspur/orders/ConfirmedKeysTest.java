package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.intake.recovery.Ledger;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Request;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.Test;

/** An adapter that was restored finds only authorizations again, so their keys must show whether the order was confirmed. */
class ConfirmedKeysTest {
    private final RulesBench bench = new RulesBench(1, 1000);

    @Test
    void theDeclineOfAReplayProvesThatItsOrderWasConfirmed() {
        Order order = bench.failCapture();
        bench.decide(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        while (!bench.payment.calls.getFirst().operation().equals("authorize")) {
            bench.payment.answer(bench.payment.calls.getFirst().operation().equals("capture") ? "no_hold" : "nothing");
        }

        assertThat(declineOfTheNextCall(order).wasCaptureAsked()).isTrue();
    }

    @Test
    void theDeclineOfAFirstAuthorizationDoesNot() {
        Order order = bench.place("key");
        bench.deliverAll();

        assertThat(declineOfTheNextCall(order).wasCaptureAsked()).isFalse();
    }

    private Ledger declineOfTheNextCall(Order order) {
        return new Ledger(
                order.getId(),
                List.of(Verdict.newBuilder()
                        .setKey(bench.payment.calls.getFirst().key())
                        .setOperation("authorize")
                        .setResult("declined")
                        .build()));
    }
}
