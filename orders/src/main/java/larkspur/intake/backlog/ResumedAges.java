package larkspur.intake.backlog;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Tally;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.WaitList;
import larkspur.platform.Feature;
import larkspur.spi.Half;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;

/** Does for the orders that are pending after a wait what {@link PendingAges} does for the rest. Their age counts from the wait's end. */
public final class ResumedAges {
    /** It never fires, and serves as a list by time. */
    private static final Timer<Empty> SINCE = new Timer<>(Tables.RESUMED_ORDERS);

    private ResumedAges() {}

    public static long oldestMillis(Transaction tx) {
        long[] since = {tx.elapsedMillis()};
        if (Tables.TOTALS.get(tx).getResumed() > 0) {
            SINCE.scan(tx, oldest -> {
                since[0] = oldest.dueMillis();
                return false;
            });
        }
        return Math.max(0, tx.elapsedMillis() - since[0]);
    }

    /** Gives the order its row or takes that away, and notes it in the order's list. */
    public static void follow(StoredOrder order, WaitList.Builder list) {
        Transaction tx = order.tx();
        long since = order.before().waits.getResumedMillis();
        boolean resumed = order.state().tally() == Tally.RESUMED;
        if (since != 0 && !resumed) {
            SINCE.cancel(tx, since, order.subject().key());
            since = 0;
        } else if (since == 0 && resumed && Feature.RESUMED_AGES.isOnAt(tx.clusterVersion())) {
            since = Math.max(1, tx.elapsedMillis());
            SINCE.insert(tx, since, order.subject().key(), Empty.getDefaultInstance());
        }
        list.setResumedMillis(since);
    }

    /** These orders are part of the backlog, so a split waits until they are few. */
    public static void divide(Transaction tx, Half half) {
        half.dropBySubject(tx, Tables.RESUMED_ORDERS, ByteString.EMPTY, (key, _) -> key.substring(Long.BYTES));
    }
}
