package larkspur.verify.evidence;

import java.util.List;
import java.util.Set;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenRefund;

/** Payment's list of the paid refunds that banks have sent back. It doesn't say when. */
public record ReturnedRefunds(Set<Entry> entries) {
    public static final ReturnedRefunds NONE = new ReturnedRefunds(Set.of());

    public record Entry(String order, String refund) {}

    public boolean has(String order, String refund) {
        return entries.contains(new Entry(order, refund));
    }

    /** The ids of those that the order still shows as paid. */
    public List<String> unnoticedBy(SeenOrder order) {
        return order.getRefundsList().stream()
                .filter(refund -> refund.getStatus().equals("refunded") && has(order.getId(), refund.getId()))
                .map(SeenRefund::getId)
                .toList();
    }
}
