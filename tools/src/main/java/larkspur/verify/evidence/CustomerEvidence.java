package larkspur.verify.evidence;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Read;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;

/**
 * All that is known of one customer. Keys and lists are a customer's own, so nearly every promise can be judged from this.
 *
 * @param exchanges the history's, then the audit's
 * @param auditFrom where the audit's begin
 */
public record CustomerEvidence(
        String customer, List<Exchange> exchanges, int auditFrom, List<Intent> intents, List<OrderEvidence> orders) {

    /** For evidence whose times are all exact. */
    public static CustomerEvidence of(String customer, List<Exchange> history, List<Exchange> audit, List<Call> calls) {
        return of(customer, history, audit, calls, Map.of());
    }

    /**
     * Sorts a customer's raw evidence by key and by order.
     *
     * @param history what shoppers asked and were told, in any order
     * @param audit the closing reads and lists; of two that show one order, the later comes later
     * @param calls the ledgers' lines for this customer's orders, taken after the audit
     * @param ledgerErrorMicros by order, how far off the times of its lines may be
     */
    public static CustomerEvidence of(
            String customer,
            List<Exchange> history,
            List<Exchange> audit,
            List<Call> calls,
            Map<String, Long> ledgerErrorMicros) {
        List<Exchange> exchanges = ErasedContents.putBack(AmendedContents.putBack(
                Stream.concat(history.stream(), audit.stream()).toList()));

        Map<String, Intent> intents = new LinkedHashMap<>();
        Map<String, List<Sighting>> sightings = new LinkedHashMap<>();
        Map<String, Sighting> ends = new HashMap<>();
        for (int i = 0; i < exchanges.size(); i++) {
            Exchange exchange = exchanges.get(i);
            if (exchange.hasPlace()) {
                intents.computeIfAbsent(exchange.getPlace().getKey(), key -> new Intent(key, new ArrayList<>(1)))
                        .tries()
                        .add(exchange);
            }
            for (SeenOrder seen : exchange.getOrdersList()) {
                // Another customer's order is a finding about the exchange, and no evidence about this customer's.
                if (seen.getCustomer().equals(customer)) {
                    Sighting sighting = new Sighting(seen, exchange);
                    sightings
                            .computeIfAbsent(seen.getId(), _ -> new ArrayList<>())
                            .add(sighting);
                    if (i >= history.size()) {
                        ends.put(seen.getId(), sighting);
                    }
                }
            }
        }

        Map<String, List<Call>> callsByOrder = new HashMap<>();
        for (Call call : calls) {
            callsByOrder
                    .computeIfAbsent(call.getOrder(), _ -> new ArrayList<>())
                    .add(call);
            sightings.putIfAbsent(call.getOrder(), List.of());
        }
        List<OrderEvidence> orders = new ArrayList<>();
        sightings.forEach((id, seen) -> orders.add(OrderEvidence.of(
                customer,
                id,
                seen,
                ends.get(id),
                callsByOrder.getOrDefault(id, List.of()),
                ledgerErrorMicros.getOrDefault(id, 0L))));
        Map<String, Origin> origins = Origins.trace(intents.values(), orders);
        Map<String, List<Exchange>> changes = history.stream()
                .filter(exchange -> exchange.getRead().getChangeCase() != Read.ChangeCase.CHANGE_NOT_SET)
                .collect(Collectors.groupingBy(exchange -> exchange.getRead().getOrderId()));
        orders.replaceAll(order -> order.from(origins.get(order.id()), changes.getOrDefault(order.id(), List.of())));
        return new CustomerEvidence(customer, exchanges, history.size(), List.copyOf(intents.values()), orders);
    }

    /** As if nothing had shown these orders, and the others had been shown with this change. */
    public CustomerEvidence revised(Set<String> leftOut, UnaryOperator<SeenOrder> change) {
        List<Exchange> revised = exchanges.stream()
                .map(exchange -> exchange.toBuilder()
                        .clearOrders()
                        .addAllOrders(exchange.getOrdersList().stream()
                                .filter(seen -> !leftOut.contains(seen.getId()))
                                .map(change)
                                .toList())
                        .build())
                .toList();
        List<OrderEvidence> kept =
                orders.stream().filter(order -> !leftOut.contains(order.id())).toList();
        return of(
                customer,
                revised.subList(0, auditFrom),
                revised.subList(auditFrom, revised.size()),
                kept.stream().flatMap(order -> order.calls().stream()).toList(),
                kept.stream().collect(Collectors.toMap(OrderEvidence::id, OrderEvidence::ledgerErrorMicros)));
    }

    /** The orders that came of each key. More than one is a broken promise. */
    public Map<String, List<OrderEvidence>> ordersByKey() {
        Map<String, List<OrderEvidence>> byKey = new HashMap<>();
        for (OrderEvidence order : orders) {
            if (order.origin() != null) {
                byKey.computeIfAbsent(order.origin().intent().key(), _ -> new ArrayList<>(1))
                        .add(order);
            }
        }
        return byKey;
    }
}
