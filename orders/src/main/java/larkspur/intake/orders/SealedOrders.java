package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.intake.tables.Tables;
import larkspur.spi.Bytes;
import larkspur.spi.SealedTable;
import larkspur.spi.Subject;
import larkspur.spi.Table;

/** How orders are sealed. A row's latest time is that of its stamp, and its earliest that of its acceptance. */
public final class SealedOrders implements SealedTable.Listed {
    private static final int HASH_BYTES = Integer.BYTES;

    @Override
    public Table<?> table() {
        return Tables.ORDERS;
    }

    @Override
    public Facts examine(ByteString key, ByteString row) {
        if (row.isEmpty()) {
            return Facts.UNFINISHED;
        }
        try {
            OrderState order = OrderLayout.stateIn(row, new Subject(key));
            OrderRef ref = new OrderRef(key);
            return new Facts(
                    order.isFinished(),
                    order.erased,
                    StoredOrder.acceptedAt(ref, order.stampAheadMillis),
                    Stamps.millis(ref.stamp()));
        } catch (RuntimeException _) {
            // Whoever asks for this order hears that it can't be read. That must not keep the others from being sealed.
            return Facts.UNFINISHED;
        }
    }

    @Override
    public long millisOf(ByteString key) {
        return key.size() < Long.BYTES ? 0 : Stamps.millis(new OrderRef(key).stamp());
    }

    @Override
    public ByteString firstKey(ByteString from, ByteString to, long latestMillis) {
        ByteString prefix = to.substring(0, to.size() - 1).concat(Bytes.ofByte(0));
        boolean isOneCustomers = from.startsWith(prefix)
                && to.byteAt(to.size() - 1) == 1
                && lengthOfName(prefix) == prefix.size() - HASH_BYTES - 1;
        return isOneCustomers ? prefix.concat(Bytes.of(~Stamps.lastAt(latestMillis))) : from;
    }

    /** Of the customer's name in a key, which a zero ends. */
    private static int lengthOfName(ByteString key) {
        int end = HASH_BYTES;
        while (end < key.size() && key.byteAt(end) != 0) {
            end++;
        }
        return end - HASH_BYTES;
    }
}
