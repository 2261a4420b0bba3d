package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.CONTRACT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Requests;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;
import larkspur.verify.evidence.Step;
import larkspur.verify.evidence.Walk;
import org.jspecify.annotations.Nullable;

/** The API's own rules for an order's fields, its version and the pages of a list. */
final class ApiRules {
    private static final Set<String> STATUSES =
            Set.of("pending", "stuck", "replaying", "confirmed", "rejected", "cancelled");
    private static final Set<String> HOLDS = Set.of("none", "unknown", "held");
    private static final Set<String> CHARGES = Set.of("uncharged", "charging", "charged", "failed");
    private static final Set<String> WAITS =
            Set.of("", "payment_unavailable", "warehouse_unavailable", "processing_error", "delayed");
    private static final Set<String> REJECTIONS = Set.of("payment_declined", "out_of_stock", "undeliverable");

    private ApiRules() {}

    static void check(OrderEvidence order, Findings findings) {
        findings.count(CONTRACT, order.sightings().size());
        Map<Long, State> byVersion = new HashMap<>();
        for (State state : order.states()) {
            String malformed = malformed(state.first(), order.origin(), order.isFree());
            if (malformed != null) {
                findings.flag(CONTRACT, order, malformed + ": " + Words.of(state.first()));
            }
            if (state.order().getReason().equals("duplicate") && blockers(order).isEmpty()) {
                findings.flag(
                        CONTRACT, order, "no provider had blocked it for another order: " + Words.of(state.first()));
            }
            State twin = byVersion.putIfAbsent(state.order().getVersion(), state);
            if (twin != null) {
                findings.flag(
                        CONTRACT,
                        order,
                        "it changed %s without a new version: %s, and %s"
                                .formatted(
                                        differences(twin.order(), state.order()),
                                        Words.of(twin.first()),
                                        Words.of(state.first())));
            }
        }
    }

    static void check(CustomerEvidence customer, List<Walk> walks, Terms terms, Findings findings) {
        Map<String, OrderEvidence> byId = new HashMap<>();
        customer.orders().forEach(order -> byId.put(order.id(), order));
        customer.orders().forEach(order -> checkBlockers(order, byId, findings));
        for (Walk walk : walks) {
            for (Exchange page : walk.pages()) {
                if (page.getList().getLimit() > 0
                        && page.getOrdersCount() > page.getList().getLimit()) {
                    findings.flag(
                            CONTRACT,
                            "customer %s: %s has more orders than its limit"
                                    .formatted(customer.customer(), Words.of(page)));
                }
            }
            List<SeenOrder> entries = walk.entries();
            for (int i = 1; i < entries.size(); i++) {
                OrderEvidence above = byId.get(entries.get(i - 1).getId());
                OrderEvidence below = byId.get(entries.get(i).getId());
                if (above != null && below != null && Recency.isNewer(below, above, terms)) {
                    findings.flag(
                            CONTRACT,
                            above,
                            "listed above the newer %s, in the pages that began with %s"
                                    .formatted(below.id(), Words.of(walk.pages().getFirst())));
                }
            }
        }
    }

    private static List<String> blockers(OrderEvidence order) {
        return order.calls().stream()
                .map(Call::getDuplicateOf)
                .filter(other -> !other.isEmpty() && !other.equals(order.id()))
                .distinct()
                .toList();
    }

    /** A provider knows a key only by the digest that the nodes send it. */
    private static void checkBlockers(OrderEvidence order, Map<String, OrderEvidence> byId, Findings findings) {
        Origin own = order.origin();
        for (String id : blockers(order)) {
            OrderEvidence blocker = byId.get(id);
            Origin other = blocker == null ? null : blocker.origin();
            if (own != null
                    && other != null
                    && !own.intent().key().equals(other.intent().key())) {
                findings.flag(CONTRACT, order, "it was blocked as a duplicate of " + id + ", which has another key");
            }
        }
    }

    private static @Nullable String malformed(Sighting sighting, @Nullable Origin origin, boolean free) {
        SeenOrder seen = sighting.order();
        if (!STATUSES.contains(seen.getStatus())
                || sighting.stepsDone() < 0
                || !HOLDS.contains(seen.getHold())
                || !CHARGES.contains(seen.getCharge())) {
            return "its status, step, hold or charge is not one of the API's";
        }
        if (sighting.isFinal() != seen.getStep().equals("done")) {
            return "the step must be done if the order is final, and only then";
        }
        if (free && !sighting.showsFree()) {
            return "a free order must have a total of zero, no hold and no charge";
        }
        if (!free && sighting.is("confirmed") == seen.getCharge().equals("uncharged")) {
            return "an order must leave uncharged if it is confirmed, and only then";
        }
        if (sighting.is("confirmed") && seen.getTrackingNumber().isEmpty()) {
            return "it is confirmed without a tracking number";
        }
        if (!reasonFits(sighting)
                || (seen.getCharge().equals("charged") && !seen.getReason().isEmpty())) {
            return "its reason doesn't fit its status";
        }
        if (origin != null
                && OrderJson.placedTotal(seen)
                        != Requests.total(origin.request().getContents())) {
            return "its total is " + OrderJson.placedTotal(seen) + ", but its lines and adjustments come to "
                    + Requests.total(origin.request().getContents());
        }
        return null;
    }

    private static boolean reasonFits(Sighting sighting) {
        if (sighting.isParkedByRecovery()
                || (sighting.is("cancelled") && sighting.order().getReason().equals("restored"))) {
            return Recoveries.timelineIn(sighting.order()) > 0;
        }
        if (Set.of("duplicate", "wait_timed_out").contains(sighting.order().getReason())) {
            return sighting.is("cancelled");
        }
        if (sighting.blamesExpiredHold()) {
            return sighting.is("stuck") && sighting.isPast(Step.PAYMENT);
        }
        return (sighting.is("rejected") ? REJECTIONS : WAITS)
                .contains(sighting.order().getReason());
    }

    private static List<String> differences(SeenOrder one, SeenOrder other) {
        return SeenOrder.getDescriptor().getFields().stream()
                .filter(field -> !one.getField(field).equals(other.getField(field)))
                .map(field -> field.getName())
                .toList();
    }
}
