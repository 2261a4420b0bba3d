package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Request;
import larkspur.node.RulesBench.Sent;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.v1.Verdict;
import org.junit.jupiter.api.Test;

/** Keys of release 0.1.0 end with a task's number. The order's first hold has been voided, and its second key is at hand. */
class OldKeysTest {
    private final RulesBench bench = new RulesBench(1, 10);
    private final Order order = bench.place("key");
    private final String secondKey = order.getId() + "-authorize-62";

    @Test
    void aReplayDoesNotAdoptTheVoidedHold() {
        assertThat(reconcile(secondAuthorization())).isPresent();
    }

    @Test
    void aCancelledOrderStillVoidsTheKeyThatIsInDoubt() {
        bench.payment.calls.add(secondAuthorization());
        bench.payment.abandon(true);
        bench.ask(Request.newBuilder().setCancel(RulesBench.nameOf(order)));
        bench.deliverAll();
        Sent voiding = bench.payment.calls.removeFirst();

        assertThat(reconcile(voiding).map(call -> new Sent(voiding.subject(), call).of()))
                .contains(secondKey);
    }

    private Sent secondAuthorization() {
        bench.deliverAll();
        Sent sent = bench.payment.calls.removeFirst();
        return new Sent(sent.subject(), sent.call().withKey(new CallKey(0, secondKey)));
    }

    private Optional<Call> reconcile(Sent sent) {
        List<Verdict> ledger = List.of(verdict("authorize", 9, "authorized"), verdict("void", 30, "voided"));
        return bench.payment.caller().reconcile(bench.payment, sent.subject(), sent.call(), ledger);
    }

    private Verdict verdict(String operation, int task, String result) {
        return Verdict.newBuilder()
                .setKey(order.getId() + "-" + operation + "-" + task)
                .setOperation(operation)
                .setResult(result)
                .setExpiresAt(2 * bench.wallMillis)
                .build();
    }
}
