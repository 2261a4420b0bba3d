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

    /** The order counts if it was known before the refusal, or if no try that could have made it was open any more. */
    static void check(Intent intent, List<OrderEvidence> orders, Terms terms, Findings findings) {
        findings.count(P9, intent.tries().size());
        List<Exchange> makers = intent.tries().stream()
                .filter(each -> Outcome.of(each) == Outcome.ACCEPTED || Outcome.of(each) == Outcome.UNKNOWN)
                .toList();
        for (Exchange refused : intent.tries(Outcome.REFUSED)) {
            boolean lastWord = !makers.isEmpty()
                    && makers.stream()
                            .allMatch(each -> each.getAnsweredMicros() > 0
                                    && terms.before(each.getAnsweredMicros(), refused.getSentMicros()));
            for (OrderEvidence order : orders) {
                long existedMicros = order.existedMicros();
                if (terms.before(existedMicros, refused.getSentMicros())) {
                    findings.flag(
                            P9,
                            order,
                            "it existed at %s, but %s with its key was told %s"
                                    .formatted(Words.time(existedMicros), Words.of(refused), refused.getProblem()));
                } else if (lastWord) {
                    findings.flag(
                            P9,
                            order,
                            "a try that had been given up made it, though %s with its key was then told %s"
                                    .formatted(Words.of(refused), refused.getProblem()));
                }
            }
        }
    }
}
