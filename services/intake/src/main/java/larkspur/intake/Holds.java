package larkspur.intake;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.OrderRef;
import larkspur.events.v1.Nothing;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Status;
import larkspur.rules.Bytes;
import larkspur.rules.Table;
import larkspur.rules.Transaction;

/**
 * Stops an open order saying {@code held} once its hold is due to expire. It then says {@code unknown}, which is true
 * whatever the provider's clock says: only the provider's answer to a void makes it {@code none}.
 */
final class Holds {
    /** By time of expiry, then by order. */
    private static final Table<Nothing> WATCHED = new Table<>('h', Nothing.getDefaultInstance());
    /** An order that keeps moving is final long before this, so a longer hold costs no row unless its order sticks. */
    private static final Duration SHORT_LIVED = Duration.ofDays(1);

    private static final int AT_ONCE = 256;

    private Holds() {}

    static void rewatch(StoredOrder order, OrderRow before) {
        long was = watchedUntil(order, before);
        long now = watchedUntil(order, order.row());
        if (was != now && was != 0) {
            WATCHED.delete(order.tx(), keyOf(was, order));
        }
        if (was != now && now != 0) {
            WATCHED.insert(order.tx(), keyOf(now, order), Nothing.getDefaultInstance());
        }
    }

    /** Returns whether more may be due. */
    static boolean expire(Transaction tx) {
        List<OrderRef> due = new ArrayList<>();
        WATCHED.scanBelow(tx, Bytes.of(tx.wallMillis() + 1), (key, _) -> {
            due.add(new OrderRef(key.substring(Long.BYTES)));
            return due.size() < AT_ONCE;
        });
        due.forEach(ref -> StoredOrder.get(tx, ref).change(row -> row.setHold(Hold.UNKNOWN)));
        return due.size() == AT_ONCE;
    }

    private static long watchedUntil(StoredOrder order, OrderRow row) {
        long expiresAt = row.getOpen().getHoldExpiresAt();
        boolean mayOutlast = row.getStatus() == Status.STUCK || expiresAt < order.acceptedAt() + SHORT_LIVED.toMillis();
        return row.getHold() == Hold.HELD && mayOutlast ? expiresAt : 0;
    }

    private static ByteString keyOf(long expiresAt, StoredOrder order) {
        return Bytes.of(expiresAt).concat(order.ref().key());
    }
}
