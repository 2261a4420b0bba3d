package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.OrderRow;
import larkspur.spi.Bytes;

/**
 * Says where a page of orders ends: at its limit, or once its baskets are large. The nodes and the archive each supply orders up
 * to the first that doesn't fit. A basket is the same in both, so their merged page ends no later, and has an order beyond it.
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
        return orders > 0
                && takes(Bytes.decode(OrderRow.parser(), copy.getRow()).getBasket());
    }

    boolean takes(ByteString basket) {
        overflowed = orders <= 0 || bytes <= 0;
        orders--;
        bytes -= basket.size();
        return !overflowed;
    }

    boolean hasOverflowed() {
        return overflowed;
    }
}
