package larkspur.verify.checks;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;

/**
 * Takes out of a customer's evidence the little that a restore may cost, so that every other check can stay as strict as it is
 * without one. Of the orders that were placed after the backup, one that no provider heard of is lost, and any other loses its basket unless it was archived.
 */
record Restores(Recoveries recoveries, Backups backups) {
    private static final Set<String> FORWARD = Set.of("authorize", "reserve", "book", "capture");

    /** Orders that are gone, as a restore allows. */
    List<OrderEvidence> lost(CustomerEvidence customer) {
        return customer.orders().stream()
                .filter(order -> order.end() == null
                        && order.calls().stream().noneMatch(Restores::wasHeard)
                        && order.sightings().stream().noneMatch(Sighting::isFinal)
                        && order.sightings().stream()
                                .allMatch(seen -> recoveries.timelineOf(seen) < recoveries.present(order.customer())))
                .toList();
    }

    /** Orders that recovery called off before they had any effect, since another order had taken their key. */
    List<OrderEvidence> displaced(CustomerEvidence customer) {
        return customer.ordersByKey().values().stream()
                .flatMap(rivals ->
                        rivals.stream().filter(order -> rivals.stream().anyMatch(rival -> lostItsKeyTo(rival, order))))
                .toList();
    }

    /**
     * A recovery rules only on orders that are older than itself. A copy may hold one that the cluster dropped, which no answer and no
     * call dates. Its rival must then be the older one.
     */
    private boolean lostItsKeyTo(OrderEvidence rival, OrderEvidence order) {
        Sighting end = order.end();
        if (end == null
                || !end.isCalledOff()
                || !order.effects().isEmpty()
                || rival.effects().isEmpty()) {
            return false;
        }
        return recoveries.cameAfter(order, end)
                || (recoveries.cameAfter(rival, end)
                        && order.sightings().stream().noneMatch(Restores::placedIt));
    }

    private static boolean placedIt(Sighting sighting) {
        return sighting.via().hasPlace() && !sighting.via().getReplayed();
    }

    /** The evidence without those orders, and with each basket that a recovery has lost put back. */
    CustomerEvidence mend(CustomerEvidence customer, List<OrderEvidence> leftOut) {
        Set<String> ids = leftOut.stream().map(OrderEvidence::id).collect(Collectors.toSet());
        Map<SeenOrder, SeenOrder> withBasket = new HashMap<>();
        for (OrderEvidence order : customer.orders()) {
            tally(order);
            order.sightings().stream()
                    .filter(sighting -> sighting.order().getBasketLost() && recoveries.cameAfter(order, sighting))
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

    private void tally(OrderEvidence order) {
        int shard = recoveries.shardOf(order.customer());
        long present = recoveries.present(order.customer());
        long origin = recoveries.latestOrigin(order);
        Sighting end = order.end();
        order.calls().stream()
                .filter(call -> Recoveries.timelineOf(call).orElse(0) == present)
                .forEach(call -> backups.recovered(shard, order, call));
        if (end == null) {
            backups.lost(shard, order);
            // Only a call tells in which timeline an order was placed, unless there was just one before.
            if (present == 1 && !order.sightings().isEmpty()) {
                backups.lacked(shard, 0, order);
            }
        } else if (end.order().getBasketLost()) {
            backups.lacked(shard, origin, order);
        } else if (origin < present && !mayBeFromTheArchive(order, origin)) {
            backups.had(shard, origin, order);
        }
    }

    /**
     * A basket shows that the backup had its order only if the archive can't have given it back. Only finished orders are archived, and
     * recovery looks up every order that it brings back.
     */
    private boolean mayBeFromTheArchive(OrderEvidence order, long origin) {
        return recoveries.hasArchive()
                && !order.calls("lookup").isEmpty()
                && order.sightings().stream().anyMatch(Sighting::isFinal)
                && order.sightings().stream().allMatch(seen -> seen.isFinal() || recoveries.timelineOf(seen) <= origin)
                && order.effects().stream()
                        .flatMap(effect -> Stream.ofNullable(effect.undo()))
                        .noneMatch(undo -> Recoveries.timelineOf(undo).orElse(origin) > origin)
                && order.calls().stream()
                        .filter(call -> FORWARD.contains(call.getOperation()))
                        .noneMatch(call -> Recoveries.timelineOf(call).orElse(origin) > origin);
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
