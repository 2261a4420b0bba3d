package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P30;

import java.util.Collections;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenShipment;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;

/** P30: one key adds one shipment to a confirmed order, and every later answer shows it in the same place. */
record Shipments(OrderEvidence order, List<Exchange> requests, Terms terms, Findings findings) {
    static void check(OrderEvidence order, Terms terms, Findings findings) {
        List<Exchange> requests = order.changes().stream()
                .filter(request -> request.getRead().hasShipment())
                .toList();
        Shipments shipments = new Shipments(order, requests, terms, findings);
        Sighting end = order.end();
        findings.count(P30, end == null ? 0 : end.order().getShipmentsCount());
        requests.forEach(shipments::checkAnswer);
        for (State state : order.states()) {
            if (state.order().getShipmentsCount() > 0) {
                shipments.checkCauses(state.first());
                shipments.checkLaterAnswers(state.first());
            }
        }
    }

    private void checkAnswer(Exchange request) {
        SeenShipment parcel = request.getRead().getShipment().getParcel();
        if (request.getOrdersList().stream()
                .anyMatch(answer -> !answer.getShipmentsList().contains(parcel))) {
            flag(Words.of(request) + " was accepted, but its answer lacks the shipment");
        }
        if (request.getProblem().equals("not_confirmed")
                && order.states().stream()
                        .map(State::first)
                        .anyMatch(earlier -> earlier.is("confirmed")
                                && terms.before(earlier.answeredMicros(), request.getSentMicros()))) {
            flag(Words.of(request) + " got not_confirmed for a confirmed order");
        }
    }

    private void checkCauses(Sighting seen) {
        List<SeenShipment> shown = seen.order().getShipmentsList();
        if (!seen.is("confirmed")) {
            flag(Words.of(seen) + " with shipments");
        }
        // An order with no such request on record may have been given its shipments by hand.
        if (!requests.isEmpty()
                && shown.stream().anyMatch(parcel -> Collections.frequency(shown, parcel) > keysOf(parcel, seen))) {
            flag(Words.of(seen) + " with a shipment that no key of its own had added");
        }
    }

    private long keysOf(SeenShipment parcel, Sighting seen) {
        return requests.stream()
                .filter(request -> request.getHttpStatus() / 100 != 4
                        && !terms.before(seen.answeredMicros(), request.getSentMicros()))
                .map(request -> request.getRead().getShipment())
                .filter(asked -> asked.getParcel().equals(parcel))
                .distinct()
                .count();
    }

    private void checkLaterAnswers(Sighting earlier) {
        order.states().stream()
                .map(State::last)
                .filter(later -> terms.before(earlier.answeredMicros(), later.sentMicros()))
                .filter(later -> Collections.indexOfSubList(
                                later.order().getShipmentsList(),
                                earlier.order().getShipmentsList())
                        != 0)
                .findFirst()
                .ifPresent(later ->
                        flag(Words.of(earlier) + " with shipments, and then " + Words.of(later) + " without them"));
    }

    private void flag(String text) {
        findings.flag(P30, order, text);
    }
}
