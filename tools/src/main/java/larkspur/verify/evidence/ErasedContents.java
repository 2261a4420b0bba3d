package larkspur.verify.evidence;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import larkspur.load.v1.SeenOrder;

/**
 * Gives erased orders their whole contents back, so that the checks which know an order by its contents can stay as strict as they are.
 * An order that has lost more than an erasure takes is left as it is, and fails those checks.
 */
public final class ErasedContents {
    /** By the digest of their contents. */
    private final Map<Long, Place> requests = new HashMap<>();
    /** By order, the digest of its contents before its erasure. */
    private final Map<String, Long> shownWhole = new HashMap<>();
    /** The requests whose orders no answer has shown whole, by their customer and what an erasure leaves of their contents. */
    private final Map<List<Object>, Place> unshown = new HashMap<>();

    private ErasedContents(List<Exchange> exchanges) {
        exchanges.stream()
                .flatMap(exchange -> exchange.getOrdersList().stream())
                .filter(order -> !order.getErased() && !order.getBasketLost())
                .forEach(order -> shownWhole.put(order.getId(), order.getContentsDigest()));
        Set<Long> shown = new HashSet<>(shownWhole.values());
        for (Exchange exchange : exchanges.stream().filter(Exchange::hasPlace).toList()) {
            Place request = exchange.getPlace();
            long digest = OrderJson.digest(request.getContents());
            requests.put(digest, request);
            if (!shown.contains(digest)) {
                unshown.put(List.of(exchange.getCustomer(), digestOfRest(request)), request);
            }
        }
    }

    /** Returns the exchanges in their order. Each order still says whether it was erased. */
    public static List<Exchange> putBack(List<Exchange> exchanges) {
        return exchanges.stream().anyMatch(ErasedContents::showsErased)
                ? exchanges.stream().map(new ErasedContents(exchanges)::whole).toList()
                : exchanges;
    }

    private Exchange whole(Exchange exchange) {
        if (!showsErased(exchange)) {
            return exchange;
        }
        Exchange.Builder whole = exchange.toBuilder();
        for (SeenOrder.Builder order : whole.getOrdersBuilderList()) {
            Long before = shownWhole.get(order.getId());
            Place request = before == null
                    ? unshown.get(List.<Object>of(order.getCustomer(), order.getContentsDigest()))
                    : requests.get(before);
            if (order.getErased() && request == null && before != null) {
                // It was placed by hand, so what it should have kept is unknown.
                order.setContentsDigest(before);
            } else if (order.getErased() && request != null && digestOfRest(request) == order.getContentsDigest()) {
                order.setContentsDigest(OrderJson.digest(request.getContents()));
                // An erased order's key returns it for any address, metadata and card.
                if (exchange.hasPlace() && digestOfRest(exchange.getPlace()) == digestOfRest(request)) {
                    whole.getPlaceBuilder()
                            .setContents(request.getContents())
                            .setPaymentToken(request.getPaymentToken());
                }
            }
        }
        return whole.build();
    }

    private static boolean showsErased(Exchange exchange) {
        return exchange.getOrdersList().stream().anyMatch(SeenOrder::getErased);
    }

    private static long digestOfRest(Place request) {
        return OrderJson.digest(OrderJson.erased(request.getContents()));
    }
}
