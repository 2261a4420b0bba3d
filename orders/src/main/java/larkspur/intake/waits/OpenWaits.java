package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt32Value;
import java.util.List;
import java.util.OptionalInt;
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
import larkspur.platform.Feature;
import larkspur.spi.Bytes;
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
        ByteString from = request.getFrom().substring(Short.BYTES);
        ByteString first = isWithinAnOrder(from) ? from.substring(0, from.size() - 1) : from;
        Timeouts.TIMER.scan(tx, first, timeout -> {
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
                StoredOrder found = StoredOrder.find(tx, order).orElse(null);
                if (found != null) {
                    bytes[0] += found.basket().size();
                    boolean begun =
                            first.size() < from.size() && timeout.place().equals(first);
                    OptionalInt rest =
                            add(found, begun ? Byte.toUnsignedInt(from.byteAt(first.size())) : 0, request, page);
                    if (rest.isPresent()) {
                        page.setNext(OrderKeys.startOf(firstBucket)
                                .concat(timeout.place())
                                .concat(Bytes.ofByte(rest.getAsInt())));
                        return false;
                    }
                }
            }
            return true;
        });
        return page.build();
    }

    private static boolean isWithinAnOrder(ByteString place) {
        return place.size() > Long.BYTES && OrderRef.isKey(place.substring(Long.BYTES, place.size() - 1));
    }

    /** Adds the order's open waits from the given one on. Returns the place of the first for which the page has no room. */
    private static OptionalInt add(StoredOrder order, int from, ListOpenWaits request, OpenWaitPage.Builder page) {
        List<Wait> waits = WaitLists.shown(order.state().waits);
        for (int place = from; place < waits.size(); place++) {
            Wait wait = waits.get(place);
            if (wait.getState() != Wait.State.OPEN
                    || !(request.getName().isEmpty()
                            || wait.getTerms().getName().equals(request.getName()))) {
                continue;
            }
            if (page.getWaitsCount() >= request.getLimit()
                    && Feature.PAGES_WITHIN_ORDERS.isOnAt(order.tx().clusterVersion())) {
                return OptionalInt.of(place);
            }
            page.addWaitsBuilder()
                    .setOrder(order.ref().key())
                    .setWait(wait)
                    .setTotal(order.state().total)
                    .setCurrency(order.currency());
        }
        return OptionalInt.empty();
    }

    private static Stream<Wait> openIn(OrderState order) {
        return WaitLists.shown(order.waits).stream().filter(wait -> wait.getState() == Wait.State.OPEN);
    }

    /** A shift takes only the low five bits of its distance. */
    private static int bitOf(String name) {
        return 1 << name.hashCode();
    }
}
