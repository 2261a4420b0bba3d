package larkspur.intake.storefront;

import com.google.protobuf.MessageLite;
import java.util.List;
import larkspur.events.v1.Refund;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.PendingChange;
import larkspur.spi.Bytes;

/**
 * Says where a page of orders ends: at its limit, or once its baskets and shipments are large. The nodes and the archive each supply
 * orders up to the first that doesn't fit.
 */
public final class PageRoom {
    /** A hundred ordinary orders take a tenth of this. */
    private static final int BASKET_BYTES = 256 << 10;

    /** No basket is larger than the request that brought it. */
    public static final int MOST_ORDER_BYTES = 256 << 10;
    /** With the order that fills it and the one beyond. */
    public static final int MOST_PAGE_BYTES = BASKET_BYTES + 2 * MOST_ORDER_BYTES;

    private boolean overflowed;
    private int orders;
    private int bytes = BASKET_BYTES;

    public PageRoom(int limit) {
        orders = limit;
    }

    /** Whether the next order is on the page. */
    public boolean takes(Copy copy) {
        OrderRow row = Bytes.decode(OrderRow.parser(), copy.getRow());
        return takes(row.getBasket().size()
                + row.getWaits().getAmendment().getSerializedSize()
                + sizeOf(row.getShipmentsList())
                + sizeOfDetails(row.getRefundsList())
                + sizeOf(row.getActionsList()));
    }

    public boolean takes(StoredOrder order) {
        return takes(order.basket().size()
                + order.state().waits.getAmendment().getSerializedSize()
                + sizeOf(order.state().shipments)
                + sizeOf(order.state().wishedShipments)
                + sizeOfDetails(order.state().refunds)
                + sizeOf(order.state().actions));
    }

    public boolean takes(Order order) {
        return takes(order.getBasket().size()
                + order.getAmendment().getSerializedSize()
                + sizeOf(order.getShipmentsList())
                + sizeOfPending(order)
                + sizeOfDetails(order.getRefundsList())
                + sizeOf(order.getActionsList()));
    }

    private boolean takes(int orderBytes) {
        overflowed = orders <= 0 || bytes <= 0;
        orders--;
        bytes -= orderBytes;
        return !overflowed;
    }

    /** The same size as the order's state gives, so that the nodes and the archive end a page at the same order. */
    private static int sizeOfPending(Order order) {
        return order.getPendingChangesCount() == 0
                ? 0
                : sizeOf(order.getPendingChangesList().stream()
                        .map(PendingChange::getShipment)
                        .toList());
    }

    private static int sizeOf(List<? extends MessageLite> parts) {
        int size = 0;
        for (int index = 0; index < parts.size(); index++) {
            size += parts.get(index).getSerializedSize();
        }
        return size;
    }

    /** Counts only what an order's state and its view have alike. */
    private static int sizeOfDetails(List<Refund> refunds) {
        int size = 0;
        for (int index = 0; index < refunds.size(); index++) {
            Refund refund = refunds.get(index);
            size += refund.getMetadata().size() + refund.getReason().length() + Long.BYTES * refund.getLinesCount();
        }
        return size;
    }

    public boolean hasOverflowed() {
        return overflowed;
    }
}
