package larkspur.intake.waits;

import com.google.protobuf.UInt32Value;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.WaitLists;
import larkspur.intake.storefront.OrderSearches;
import larkspur.intake.v1.ListOpenWaits;
import larkspur.intake.v1.OpenWaitPage;
import larkspur.intake.v1.Wait;
import larkspur.spi.Transaction;

/** Lists a shard's open waits. Every waiting order has a row in the timer, so the list needs no index of its own, and the soonest due come first. */
public final class OpenWaits {
    static final UInt32Value ANY_NAME = UInt32Value.of(-1);

    /** A step runs between two customers' requests. */
    private static final int MOST_ROWS = 2048;

    private static final int MOST_ORDERS = 128;
    private static final int MOST_BASKET_BYTES = 256 << 10;

    private OpenWaits() {}

    /** A bit for each name, so that the few orders in a review are found among millions that await their shipment, without reading those. */
    static UInt32Value namesIn(OrderState order) {
        return UInt32Value.of(openIn(order)
                .mapToInt(wait -> bitOf(wait.getTerms().getName()))
                .reduce(0, (one, other) -> one | other));
    }

    public static OpenWaitPage page(Transaction tx, ListOpenWaits request) {
        int firstBucket = OrderSearches.bucketOf(request.getFrom());
        OpenWaitPage.Builder page =
                OpenWaitPage.newBuilder().setNext(OrderKeys.startOf(tx.range().end()));
        int names = request.getName().isEmpty() ? ANY_NAME.getValue() : bitOf(request.getName());
        int[] rows = {0};
        int[] orders = {0};
        int[] bytes = {0};
        Timeouts.TIMER.scan(tx, request.getFrom().substring(Short.BYTES), timeout -> {
            if (++rows[0] > MOST_ROWS
                    || orders[0] == MOST_ORDERS
                    || bytes[0] >= MOST_BASKET_BYTES
                    || page.getWaitsCount() >= request.getLimit()) {
                page.setNext(OrderKeys.startOf(firstBucket).concat(timeout.place()));
                return false;
            }
            OrderRef order = new OrderRef(timeout.subject());
            // A split leaves each half the other's rows.
            if ((timeout.row().getValue() & names) != 0
                    && order.bucket() >= firstBucket
                    && tx.range().contains(order.bucket())) {
                orders[0]++;
                StoredOrder.find(tx, order).ifPresent(found -> {
                    bytes[0] += found.basket().size();
                    add(found, request.getName(), page);
                });
            }
            return true;
        });
        return page.build();
    }

    private static void add(StoredOrder order, String name, OpenWaitPage.Builder page) {
        openIn(order.state())
                .filter(wait -> name.isEmpty() || wait.getTerms().getName().equals(name))
                .forEach(wait -> page.addWaitsBuilder()
                        .setOrder(order.ref().key())
                        .setWait(wait)
                        .setTotal(order.state().total)
                        .setCurrency(order.currency()));
    }

    private static Stream<Wait> openIn(OrderState order) {
        return WaitLists.shown(order.waits).stream().filter(wait -> wait.getState() == Wait.State.OPEN);
    }

    /** A shift takes only the low five bits of its distance. */
    private static int bitOf(String name) {
        return 1 << name.hashCode();
    }
}
