package larkspur.verify.checks;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;

/**
 * Takes out of a customer's evidence the little that a restore may cost, so that every other check can stay as strict as it is
 * without one. Of the orders that were placed after the backup, one that no provider heard of is lost, and any other loses its basket.
 */
record Restores(Recoveries recoveries, Backups backups) {
    /** Orders that are gone, as a restore allows. */
    List<OrderEvidence> lost(CustomerEvidence customer) {
        return customer.orders().stream()
                .filter(order -> order.end() == null
                        && order.calls().stream().noneMatch(Restores::wasHeard)
                        && order.sightings().stream().noneMatch(Sighting::isFinal)
                        && recoveries.haveMet(order))
                .toList();
    }

    /** Orders that recovery called off before they had any effect, since another order had taken their key. */
    List<OrderEvidence> displaced(CustomerEvidence customer) {
        return customer.ordersByKey().values().stream()
                .filter(rivals ->
                        rivals.stream().anyMatch(rival -> !rival.effects().isEmpty()))
                .flatMap(List::stream)
                .filter(order -> order.effects().isEmpty()
                        && order.end() != null
                        && order.end().isCalledOff()
                        && recoveries.haveChanged(order, order.end()))
                .toList();
    }

    /** The evidence without those orders, and with each basket that a recovery has lost put back. */
    CustomerEvidence mend(CustomerEvidence customer, List<OrderEvidence> leftOut) {
        Set<String> ids = leftOut.stream().map(OrderEvidence::id).collect(Collectors.toSet());
        Map<SeenOrder, SeenOrder> withBasket = new HashMap<>();
        for (OrderEvidence order : customer.orders()) {
            if (!recoveries.haveMet(order)) {
                continue;
            }
            Sighting end = order.end();
            String era = "timeline %d of shard %d"
                    .formatted(recoveries.firstTimelineOf(order), recoveries.shardOf(order.customer()));
            if (end != null && !end.order().getBasketLost()) {
                backups.had(era, order);
            } else if (!order.sightings().isEmpty()) {
                backups.lacked(era, order);
            }
            order.sightings().stream()
                    .filter(sighting -> sighting.order().getBasketLost() && recoveries.haveChanged(order, sighting))
                    .forEach(sighting -> withBasket.put(
                            sighting.order(),
                            sighting.order().toBuilder()
                                    .setContentsDigest(digestOfBasket(order))
                                    .build()));
        }
        return ids.isEmpty() && withBasket.isEmpty()
                ? customer
                : customer.revised(ids, seen -> withBasket.getOrDefault(seen, seen));
    }

    /** A call that was turned away has no position, and a look-up names neither the order's key nor its total. */
    private static boolean wasHeard(Call call) {
        return call.getExecuted()
                || (!call.getPosition().isEmpty() && !call.getOperation().equals("lookup"));
    }

    private static long digestOfBasket(OrderEvidence order) {
        Origin origin = order.origin();
        return origin == null
                ? order.sightings().getFirst().order().getContentsDigest()
                : OrderJson.digest(origin.request().getContents());
    }
}
