package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P2;
import static larkspur.verify.checks.Promise.P7;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Walk;

/** P7: once any answer has shown an order, every later read and list has it, and nobody else's. */
final class Visibility {
    private Visibility() {}

    static void check(CustomerEvidence customer, List<Walk> walks, Terms terms, Findings findings) {
        Map<String, OrderEvidence> byId = new HashMap<>();
        customer.orders().forEach(order -> byId.put(order.id(), order));
        for (Exchange exchange : customer.exchanges()) {
            if (exchange.hasPlace()
                    || (exchange.getHttpStatus() != 200
                            && exchange.getHttpStatus() != 304
                            && !lacksItsOrder(exchange))) {
                continue;
            }
            findings.count(P7, 1);
            for (SeenOrder seen : exchange.getOrdersList()) {
                if (!seen.getCustomer().equals(customer.customer())
                        || (exchange.hasRead()
                                && !seen.getId().equals(exchange.getRead().getOrderId()))) {
                    findings.flag(
                            P7,
                            "customer %s: %s showed order %s of %s, which it didn't ask for"
                                    .formatted(
                                            customer.customer(), Words.of(exchange), seen.getId(), seen.getCustomer()));
                }
            }
            OrderEvidence order = byId.get(exchange.getRead().getOrderId());
            if (lacksItsOrder(exchange)
                    && order != null
                    && terms.before(order.firstSeenMicros(), exchange.getSentMicros())) {
                String denied = "it was shown at %s, but %s got %d"
                        .formatted(Words.time(order.firstSeenMicros()), Words.of(exchange), exchange.getHttpStatus());
                findings.flag(P7, order, denied);
                findings.flag(P2, order, denied);
            }
        }
        checkWalks(customer, byId, walks, terms, findings);
    }

    /** A cluster that admits that it may have lost an order has lost it all the same. */
    private static boolean lacksItsOrder(Exchange exchange) {
        return exchange.getHttpStatus() == 404 || exchange.getProblem().equals("order_unknown");
    }

    /** Sweeps through time, so that a walk costs as much as its own length however many orders the customer has. */
    private static void checkWalks(
            CustomerEvidence customer,
            Map<String, OrderEvidence> byId,
            List<Walk> walks,
            Terms terms,
            Findings findings) {
        List<OrderEvidence> orders = new ArrayList<>(customer.orders());
        orders.sort(Comparator.comparingLong(OrderEvidence::firstSeenMicros));
        NavigableMap<Long, List<OrderEvidence>> shownByAcceptance = new TreeMap<>();
        int next = 0;
        for (Walk walk : walks) {
            long began = walk.pages().getFirst().getSentMicros();
            for (; next < orders.size() && terms.before(orders.get(next).firstSeenMicros(), began); next++) {
                OrderEvidence order = orders.get(next);
                shownByAcceptance
                        .computeIfAbsent(order.claimedAcceptedMicros(), _ -> new ArrayList<>(1))
                        .add(order);
            }
            checkWalk(customer.customer(), byId, walk, shownByAcceptance, terms, findings);
        }
    }

    private static void checkWalk(
            String customer,
            Map<String, OrderEvidence> byId,
            Walk walk,
            NavigableMap<Long, List<OrderEvidence>> shown,
            Terms terms,
            Findings findings) {
        Exchange first = walk.pages().getFirst();
        Set<String> listed = new HashSet<>();
        long oldestMicros = Long.MAX_VALUE;
        OrderEvidence oldest = null;
        for (SeenOrder entry : walk.entries()) {
            oldestMicros = entry.getAcceptedMicros();
            oldest = byId.get(entry.getId());
            if (!listed.add(entry.getId())) {
                findings.flag(
                        P7,
                        "order %s of %s: listed twice in the pages that began with %s"
                                .formatted(entry.getId(), customer, Words.of(first)));
            }
        }
        for (Map.Entry<Long, List<OrderEvidence>> accepted :
                shown.descendingMap().entrySet()) {
            if (!walk.reachedTheEnd() && !terms.before(oldestMicros, accepted.getKey())) {
                return;
            }
            for (OrderEvidence order : accepted.getValue()) {
                if (!listed.contains(order.id())
                        && (walk.reachedTheEnd() || oldest == null || Recency.isNewer(order, oldest, terms))) {
                    findings.flag(
                            P7,
                            order,
                            "it was shown at %s, but is missing from the pages that began with %s"
                                    .formatted(Words.time(order.firstSeenMicros()), Words.of(first)));
                }
            }
        }
    }
}
