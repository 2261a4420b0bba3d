package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P33;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.AskedClaim;
import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.Intent;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Outcome;
import larkspur.verify.evidence.Sighting;

/** P33: the orders that stand claim no more than the limit, and none is refused while there is room. All claims of a name have one limit. */
record Claims(CustomerEvidence customer, Map<String, List<OrderEvidence>> ordersByKey, Terms terms, Findings findings) {
    /** A restore forgets the claims of the orders that it has lost, so each timeline has a count of its own. */
    private record Count(String name, long timeline) {}

    void check() {
        Map<Count, Integer> standing = new HashMap<>();
        customer.orders().forEach(order -> count(order, standing));
        for (Intent intent : customer.intents()) {
            intent.tries().stream()
                    .filter(tried -> tried.getProblem().equals("limit_reached"))
                    .forEach(this::checkRefusal);
        }
    }

    private void count(OrderEvidence order, Map<Count, Integer> standing) {
        Origin origin = order.origin();
        Sighting end = order.end();
        if (origin == null || end == null || end.isCalledOff() || end.order().getBasketLost()) {
            return;
        }
        // An order whose 202 was lost may first be seen several recoveries later, but its calls tell when it was
        // placed.
        long timeline = order.calls().stream()
                .flatMapToLong(call -> Recoveries.timelineOf(call).stream())
                .reduce(Recoveries.timelineIn(order.states().getFirst().order()), Math::min);
        for (AskedClaim claim : origin.request().getClaimsList()) {
            findings.count(P33, 1);
            int units = standing.merge(new Count(claim.getName(), timeline), claim.getQuantity(), Integer::sum);
            if (units > claim.getLimit() && end.answeredMicros() < claim.getUntilMicros()) {
                findings.flag(
                        P33,
                        order,
                        "with it the customer has %d of '%s', whose limit is %d"
                                .formatted(units, claim.getName(), claim.getLimit()));
            }
        }
    }

    private void checkRefusal(Exchange refused) {
        boolean deserved = refused.getPlace().getClaimsList().stream()
                .anyMatch(claim -> claim.getQuantity()
                                + customer.intents().stream()
                                        .filter(other -> !other.key()
                                                .equals(refused.getPlace().getKey()))
                                        .mapToInt(other -> mostHeldBy(other, claim.getName(), refused))
                                        .sum()
                        > claim.getLimit());
        if (!deserved) {
            findings.flag(
                    P33,
                    "customer %s: %s got limit_reached, although the other orders left room"
                            .formatted(customer.customer(), Words.of(refused)));
        }
    }

    /** The most units that this key's order may have held while that request was open. */
    private int mostHeldBy(Intent intent, String name, Exchange during) {
        List<OrderEvidence> orders = ordersByKey.getOrDefault(intent.key(), List.of());
        boolean givenBack = orders.size() == 1
                && orders.getFirst().states().stream()
                        .anyMatch(state -> state.first().isCalledOff()
                                && terms.before(state.first().answeredMicros(), during.getSentMicros()));
        return givenBack
                ? 0
                : intent.tries().stream()
                        .filter(tried -> Outcome.of(tried) == Outcome.ACCEPTED || Outcome.of(tried) == Outcome.UNKNOWN)
                        .filter(tried -> !terms.before(during.getAnsweredMicros(), tried.getSentMicros()))
                        .flatMap(tried -> tried.getPlace().getClaimsList().stream())
                        .filter(claim -> claim.getName().equals(name))
                        .mapToInt(AskedClaim::getQuantity)
                        .max()
                        .orElse(0);
    }
}
