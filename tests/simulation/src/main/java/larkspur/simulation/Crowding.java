package larkspur.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;

/** A floor under the backlog. An order is pending from the first answer that shows it to the last request that finds it so. */
final class Crowding {
    private Crowding() {}

    /** The most orders that were certainly pending at one time. */
    static long peak(List<Exchange> history) {
        Map<String, Long> from = new HashMap<>();
        Map<String, Long> until = new HashMap<>();
        for (Exchange exchange : history) {
            for (SeenOrder order : exchange.getOrdersList()) {
                from.merge(order.getId(), exchange.getAnsweredMicros(), Math::min);
                // An order that leaves a wait comes back into the backlog whatever the limit.
                if (order.getStatus().equals("pending") && order.getWaitsCount() == 0 && !order.hasPaymentWait()) {
                    until.merge(order.getId(), exchange.getSentMicros(), Math::max);
                }
            }
        }
        Map<Long, Long> changes = new TreeMap<>();
        until.forEach((order, end) -> {
            changes.merge(Math.min(end, from.getOrDefault(order, end)), 1L, Long::sum);
            changes.merge(end, -1L, Long::sum);
        });
        long pending = 0;
        long peak = 0;
        for (long change : changes.values()) {
            pending += change;
            peak = Math.max(peak, pending);
        }
        return peak;
    }
}
