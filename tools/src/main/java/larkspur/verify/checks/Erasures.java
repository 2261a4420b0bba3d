package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P31;

import java.util.List;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Exchange;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;

/** P31: after an erasure's 202 no answer shows the address or metadata of the customer's earlier orders, and nothing else removes those. */
final class Erasures {
    private Erasures() {}

    static void check(CustomerEvidence customer, Terms terms, Findings findings) {
        List<Exchange> requests = requestsOf(customer);
        for (OrderEvidence order : customer.orders()) {
            findings.count(
                    P31, order.states().stream().anyMatch(state -> state.order().getErased()) ? 1 : 0);
            for (State state : order.states()) {
                // Before any restore, only an erasure can have taken an amended address.
                if (state.order().getErased()
                        || (state.order().getMayBeErased() && Recoveries.timelineIn(state.order()) == 0)) {
                    checkCause(order, state.first(), requests, terms, findings);
                    checkRest(order, state.first(), findings);
                } else if (!state.order().getBasketLost() && !state.order().getMayBeErased()) {
                    checkNotErasedBefore(order, state.last(), requests, terms, findings);
                }
            }
        }
    }

    /** Whether the order was seen erased, and an erasure that can explain that was asked for before the call. */
    static boolean mayPrecede(Call call, CustomerEvidence customer, OrderEvidence order, Terms terms) {
        long at = call.getReceivedMicros();
        return order.states().stream().anyMatch(state -> state.order().getErased())
                && mayHaveErasedBy(at, order, requestsOf(customer), terms);
    }

    private static List<Exchange> requestsOf(CustomerEvidence customer) {
        return customer.exchanges().stream().filter(Exchange::hasErase).toList();
    }

    private static boolean mayHaveErasedBy(long micros, OrderEvidence order, List<Exchange> requests, Terms terms) {
        long placedMicros = order.origin() == null ? 0 : order.origin().intent().firstSentMicros();
        return requests.stream()
                .filter(request -> request.getHttpStatus() != 409 && !terms.before(micros, request.getSentMicros()))
                .anyMatch(request ->
                        request.getHttpStatus() != 202 || !terms.before(request.getAnsweredMicros(), placedMicros));
    }

    /** The evidence has given an order its contents back if it had lost only what an erasure takes. */
    private static void checkRest(OrderEvidence order, Sighting erased, Findings findings) {
        Origin origin = order.origin();
        if (origin != null
                && erased.order().getContentsDigest()
                        != OrderJson.digest(origin.request().getContents())) {
            findings.flag(P31, order, Words.of(erased) + " without contents that an erasure must keep");
        }
    }

    private static void checkCause(
            OrderEvidence order, Sighting erased, List<Exchange> requests, Terms terms, Findings findings) {
        boolean explained = mayHaveErasedBy(erased.answeredMicros(), order, requests, terms);
        // A customer with no such request on record may have been erased by hand.
        if (!erased.isFinal() || (!explained && !requests.isEmpty())) {
            findings.flag(P31, order, Words.of(erased) + " as erased, which no erasure explains");
        }
    }

    /** A restore may undo an erasure that was seen, but has had no 202. */
    private static void checkNotErasedBefore(
            OrderEvidence order, Sighting whole, List<Exchange> requests, Terms terms, Findings findings) {
        boolean answered = requests.stream()
                .anyMatch(request -> request.getHttpStatus() == 202
                        && terms.before(order.firstSeenMicros(), request.getSentMicros())
                        && terms.before(request.getAnsweredMicros(), whole.sentMicros()));
        boolean shown = order.states().stream()
                .map(State::first)
                .anyMatch(earlier -> earlier.order().getErased()
                        && terms.before(earlier.answeredMicros(), whole.sentMicros())
                        && !terms.recoveries().separate(earlier, whole));
        if (answered || shown) {
            findings.flag(P31, order, "after its erasure, " + Words.of(whole) + " with its address or metadata");
        }
    }
}
