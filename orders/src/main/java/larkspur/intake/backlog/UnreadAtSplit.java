package larkspur.intake.backlog;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.OrderRef;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.OrderRow;
import larkspur.platform.Feature;
import larkspur.platform.FileAbsent;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

/**
 * The orders that went to the child of a split while a bug kept them from being read. Neither half knows which counts they belong to, and the
 * split must not wait for one bad order. So each half keeps a copy of the row as it was then, and mends its own counts once it can read that.
 */
public final class UnreadAtSplit {
    /** A subject is the shard's first bucket, so that it stays with the shard through later splits. Then come +1 or -1, and the order's key. */
    private static final Timer<OrderRow> COPIES = new Timer<>(Tables.UNREAD_AT_SPLIT);

    private static final int AT_A_TIME = 50;

    private UnreadAtSplit() {}

    /** Call it once the counts have been divided. */
    public static void keep(Transaction tx, Half half, ByteString order) {
        List<OrderRow> rows = new ArrayList<>();
        try {
            tx.scan(Tables.ORDERS.lenient(), order, Bytes.next(order), (_, row) -> !rows.add(row));
        } catch (FileAbsent _) {
            // Only finished orders are sealed.
            return;
        }
        int change = half.isChild() ? 1 : -1;
        for (OrderRow row : rows) {
            if (Feature.LATE_SPLIT_COUNTS.isOnAt(tx.clusterVersion())) {
                int first = (half.isChild() ? half.whole().upperHalf() : half.whole()).first();
                ByteString bucket = Bytes.of(first).substring(Long.BYTES - Short.BYTES);
                COPIES.set(
                        tx,
                        tx.elapsedMillis(),
                        bucket.concat(Bytes.ofByte(change)).concat(order),
                        row);
            } else {
                try {
                    Backlogs.countLate(tx, new OrderRef(order), StoredOrder.tallyOf(order, row), change);
                } catch (RuntimeException _) {
                    // Release 0.5.0 would keep a copy for ever, so the order has only this second try.
                }
            }
        }
    }

    /** The timer tries again later if a copy still can't be read. */
    public static boolean count(Transactions store) {
        return COPIES.fire(store, Transaction::elapsedMillis, AT_A_TIME, (tx, subject, row) -> {
            OrderRef order = new OrderRef(subject.substring(Short.BYTES + 1));
            Backlogs.countLate(tx, order, StoredOrder.tallyOf(order.key(), row), subject.byteAt(Short.BYTES));
        });
    }
}
