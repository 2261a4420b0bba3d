package larkspur.intake;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.OrderRef;
import larkspur.events.v1.Nothing;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Status;
import larkspur.rules.Bytes;
import larkspur.rules.Cell;
import larkspur.rules.Table;
import larkspur.rules.Transaction;

/**
 * Stops an open order saying {@code held} once its hold is due to expire. It then says {@code unknown}, which is true
 * whatever the provider's clock says: only the provider's answer to a void makes it {@code none}.
 */
final class Holds {
    /** By time of expiry, then by order. */
    private static final Table<Nothing> WATCHED = new Table<>('h', Nothing.getDefaultInstance());
    /** No watched hold expires before this, so the table need not be read until then. 0 if it is empty. */
    private static final Cell<UInt64Value> NEXT = new Cell<>('i', UInt64Value.getDefaultInstance());
    /** An order that keeps moving is final long before this, so a longer hold costs no row unless its order sticks. */
    private static final Duration SHORT_LIVED = Duration.ofDays(1);

    private static final int AT_ONCE = 64;

    private Holds() {}

    static void rewatch(StoredOrder order, OrderRow before) {
        long was = watchedUntil(order, before);
        long now = watchedUntil(order, order.row());
        if (was != now && was != 0) {
            WATCHED.delete(order.tx(), keyOf(was, order));
        }
        if (was != now && now != 0) {
            WATCHED.insert(order.tx(), keyOf(now, order), Nothing.getDefaultInstance());
            long next = NEXT.get(order.tx()).getValue();
            if (next == 0 || now < next) {
                NEXT.set(order.tx(), UInt64Value.of(now));
            }
        }
    }

    /** Returns whether more may be due. */
    static boolean expire(Transaction tx) {
        long from = NEXT.get(tx).getValue();
        if (from == 0 || from > tx.wallMillis()) {
            return false;
        }
        List<ByteString> first = new ArrayList<>();
        WATCHED.scan(tx, ByteString.EMPTY, Bytes.of(from), (key, _) -> first.add(key) && first.size() <= AT_ONCE);
        for (int index = 0; index < first.size(); index++) {
            long expiresAt = Bytes.longAt(first.get(index), 0);
            if (index == AT_ONCE || expiresAt > tx.wallMillis()) {
                NEXT.set(tx, UInt64Value.of(expiresAt));
                return index == AT_ONCE;
            }
            StoredOrder.get(tx, new OrderRef(first.get(index).substring(Long.BYTES)))
                    .change(row -> row.setHold(Hold.UNKNOWN));
        }
        NEXT.set(tx, UInt64Value.getDefaultInstance());
        return false;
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
