package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Shipment;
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
        return takes(row.getBasket(), row.getShipmentsList());
    }

    boolean takes(StoredOrder order) {
        return takes(order.basket(), order.state().shipments);
    }

    boolean takes(Order order) {
        return takes(order.getBasket(), order.getShipmentsList());
    }

    private boolean takes(ByteString basket, List<Shipment> shipments) {
        overflowed = orders <= 0 || bytes <= 0;
        orders--;
        bytes -= basket.size();
        for (int index = 0; index < shipments.size(); index++) {
            bytes -= shipments.get(index).getSerializedSize();
        }
        return !overflowed;
    }

    public boolean hasOverflowed() {
        return overflowed;
    }
}
