package larkspur.verify.evidence;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;

/**
 * Gives amended orders the digest of the contents that they were placed with, by which the checks know an order. What they showed stays
 * in their field {@code amended}, where P35 judges it.
 */
public final class AmendedContents {
    /** By their digest. */
    private final Map<Long, Contents> requests = new HashMap<>();

    /** By order. Whoever amends an order has seen it before. */
    private final Map<String, Long> placedDigests = new HashMap<>();

    private final Set<String> askedToMove = new HashSet<>();

    private AmendedContents(List<Exchange> exchanges) {
        for (Exchange exchange : exchanges) {
            if (exchange.hasPlace()) {
                requests.put(
                        OrderJson.digest(exchange.getPlace().getContents()),
                        exchange.getPlace().getContents());
            }
            if (exchange.getRead().getAmendment().hasShipTo()) {
                askedToMove.add(exchange.getRead().getOrderId());
            }
            exchange.getOrdersList().stream()
                    .filter(order -> !order.hasAmended() && !order.getErased() && !order.getBasketLost())
                    .forEach(order -> placedDigests.put(order.getId(), order.getContentsDigest()));
        }
    }

    /** Returns the exchanges in their order. */
    public static List<Exchange> putBack(List<Exchange> exchanges) {
        return exchanges.stream().anyMatch(AmendedContents::showsAmended)
                ? exchanges.stream()
                        .map(new AmendedContents(exchanges)::asPlaced)
                        .toList()
                : exchanges;
    }

    private Exchange asPlaced(Exchange exchange) {
        if (!showsAmended(exchange)) {
            return exchange;
        }
        Exchange.Builder revised = exchange.toBuilder();
        for (SeenOrder.Builder order : revised.getOrdersBuilderList()) {
            Long digest = placedDigests.get(order.getId());
            if (digest != null && order.hasAmended() && !order.getBasketLost()) {
                Contents placed = requests.get(digest);
                boolean hadMetadata = placed != null
                        && !OrderJson.erased(placed)
                                .equals(placed.toBuilder().clearShipTo().build());
                if (order.getErased() && askedToMove.contains(order.getId()) && !hadMetadata) {
                    order.setErased(false).setMayBeErased(true);
                }
                order.setContentsDigest(
                        order.getErased() && placed != null ? OrderJson.digest(OrderJson.erased(placed)) : digest);
            }
        }
        return revised.build();
    }

    private static boolean showsAmended(Exchange exchange) {
        return exchange.getOrdersList().stream().anyMatch(SeenOrder::hasAmended);
    }
}
