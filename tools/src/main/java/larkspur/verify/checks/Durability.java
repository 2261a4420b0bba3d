package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P1;
import static larkspur.verify.checks.Promise.P2;

import larkspur.load.history.OrderJson;
import larkspur.load.v1.SeenOrder;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;

/** P1 and P2: what was accepted is still there, unchanged and still moving. */
final class Durability {
    private Durability() {}

    static void check(OrderEvidence order, Findings findings) {
        findings.count(P2, 1);
        if (order.sightings().isEmpty()) {
            findings.flag(P2, order, "the cluster doesn't have it, yet a ledger has " + Words.of(order.calls()));
            return;
        }
        findings.count(P1, 1);
        Sighting first = order.sightings().getFirst();
        Sighting end = order.end();
        if (end == null) {
            String lost = Words.of(first) + ", but the audit can't find it";
            findings.flag(P1, order, lost);
            findings.flag(P2, order, lost);
        } else if (!isSameOrder(first.order(), end.order())) {
            findings.flag(
                    P1,
                    order,
                    "its contents, total or accepted_at changed between " + Words.of(first.via()) + " and the audit");
        } else if (!end.isFinal()
                && !end.is("stuck")
                && !end.isStillWaiting()
                && end.order().getReason().isEmpty()) {
            findings.flag(
                    P1,
                    order,
                    (end.hasOpenWait() ? "its wait is open past its timeout" : "it is still open and waits for nothing")
                            + ", as if an event was lost: " + Words.of(end.order()));
        }
    }

    private static boolean isSameOrder(SeenOrder one, SeenOrder other) {
        return one.getContentsDigest() == other.getContentsDigest()
                && OrderJson.placedTotal(one) == OrderJson.placedTotal(other)
                && one.getAcceptedMicros() == other.getAcceptedMicros();
    }
}
