package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P9;

import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.Intent;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Outcome;

/** P9's last clause: "refused, nothing created" is never said of a key that has an order. */
final class Refusals {
    private Refusals() {}

    /** A try that was still on its way may make the order after a refusal, so only an order known earlier counts. */
    static void check(Intent intent, List<OrderEvidence> orders, Terms terms, Findings findings) {
        findings.count(P9, intent.tries().size());
        for (Exchange refused : intent.tries(Outcome.REFUSED)) {
            for (OrderEvidence order : orders) {
                long existedMicros = order.existedMicros();
                if (terms.before(existedMicros, refused.getSentMicros())) {
                    findings.flag(
                            P9,
                            order,
                            "it existed at %s, but %s with its key was told %s"
                                    .formatted(Words.time(existedMicros), Words.of(refused), refused.getProblem()));
                }
            }
        }
    }
}
