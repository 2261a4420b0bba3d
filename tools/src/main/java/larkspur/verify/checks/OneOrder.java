package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.CONTRACT;
import static larkspur.verify.checks.Promise.P17;
import static larkspur.verify.checks.Promise.P18;

import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import larkspur.load.v1.SeenOrder;
import larkspur.verify.evidence.Intent;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Outcome;
import larkspur.verify.evidence.Requests;

/** P17 and P18: each key makes at most one order, and each order comes of a key. */
final class OneOrder {
    private OneOrder() {}

    /** The orders are those that were traced to the intent. */
    static void check(String customer, Intent intent, List<OrderEvidence> orders, Findings findings) {
        findings.count(P17, 1);
        String subject = "key " + intent.key() + " of " + customer + ": ";
        if (orders.size() > 1) {
            findings.flag(
                    P17,
                    subject + "it made the orders "
                            + orders.stream().map(OrderEvidence::id).toList());
        }
        List<Exchange> accepted = intent.tries(Outcome.ACCEPTED);
        for (Exchange each : accepted) {
            SeenOrder answer = each.getOrders(0);
            if (orders.stream().noneMatch(order -> order.id().equals(answer.getId()))) {
                findings.flag(
                        P17,
                        subject
                                + "%s was answered with order %s of %s, which belongs to another key"
                                        .formatted(Words.of(each), answer.getId(), answer.getCustomer()));
            } else if (!Requests.same(each.getPlace(), accepted.getFirst().getPlace())) {
                findings.flag(P17, subject + Words.of(each) + " was accepted with other contents than the first");
            }
        }
        if (orders.size() == 1
                && accepted.stream().filter(each -> !each.getReplayed()).count() > 1) {
            findings.flag(CONTRACT, subject + "more than one 202 lacks Idempotent-Replayed");
        }
        for (Exchange each : intent.tries()) {
            if (each.getProblem().equals("key_reused")
                    && orders.stream().anyMatch(order -> isMadeOf(order, each.getPlace()))) {
                findings.flag(P17, subject + Words.of(each) + " repeated the accepted contents, but got key_reused");
            }
        }
    }

    static void check(OrderEvidence order, Findings findings) {
        findings.count(P18, 1);
        Origin origin = order.origin();
        if (origin == null) {
            if (order.sightings().isEmpty() && !order.effects().isEmpty()) {
                findings.flag(
                        P18,
                        order,
                        "no request and no order explain "
                                + Words.of(order.effects().getFirst().made()));
            }
            return;
        }
        String key = origin.intent().key();
        switch (origin.kind()) {
            case PHANTOM ->
                findings.flag(
                        P18,
                        order,
                        "it has the contents of key " + key
                                + ", of which each try was refused, invalid or said not to be executed");
            case SECOND ->
                findings.flag(P18, order, "it has the contents of key " + key + ", which already has another order");
            case ACCEPTED, RESOLVED -> {}
        }
    }

    private static boolean isMadeOf(OrderEvidence order, Place request) {
        Origin origin = order.origin();
        return origin != null && origin.kind() == Origin.Kind.ACCEPTED && Requests.same(origin.request(), request);
    }
}
