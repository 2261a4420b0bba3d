package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P28;

import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;

/** P28: a 202 shows the order cancelled, and a 409 is only for one that ended otherwise. Other checks judge what a cancelled order keeps. */
final class Cancellations {
    private Cancellations() {}

    static void check(OrderEvidence order, Findings findings) {
        for (Exchange request : order.changes()) {
            if (!request.getRead().hasCancel()) {
                continue;
            }
            findings.count(P28, 1);
            if (request.getOrdersList().stream()
                    .anyMatch(seen -> !seen.getStatus().equals("cancelled"))) {
                findings.flag(
                        P28, order, Words.of(request) + " cancelled it, but showed " + Words.of(request.getOrders(0)));
            }
            if (request.getHttpStatus() == 202 && !order.executed("capture").isEmpty()) {
                findings.flag(
                        P28,
                        order,
                        Words.of(request) + " cancelled it, but it got " + Words.of(order.executed("capture")));
            }
            Sighting end = order.end();
            if (request.getHttpStatus() == 409 && end != null && !end.is("confirmed") && !end.is("rejected")) {
                findings.flag(
                        P28, order, Words.of(request) + " could not cancel it, but it ended " + Words.of(end.order()));
            }
        }
    }
}
