package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.SequencedMap;
import java.util.Set;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.OrderLayout;
import larkspur.intake.orders.Stamps;
import larkspur.intake.v1.KeyRow;
import larkspur.spi.Transaction;
import org.jspecify.annotations.Nullable;

/** Finds the keys whose orders are on the nodes. A key has its order's bucket and stamp but not its customer, so this reads their buckets' orders of those times. */
final class KeysOfStoredOrders {
    /** With more such orders on the nodes, the archive is far behind, and their neighbours' keys can wait too. */
    private static final int MOST_ORDERS = 16_384;

    /** A customer's orders run from the newest. After so many that are too new, the scan begins again behind the rest of them. */
    private static final int NEWER_BEFORE_A_LEAP = 256;

    private final LongSummaryStatistics stamps;
    private final Set<ByteString> stored = new HashSet<>();
    private @Nullable ByteString from;
    private int newer;

    private KeysOfStoredOrders(LongSummaryStatistics stamps) {
        this.stamps = stamps;
    }

    /** Takes keys by name, in order. Those that it leaves are certain to have no order on the nodes. */
    static void removeFrom(Transaction tx, SequencedMap<ByteString, KeyRow> keys) {
        if (keys.isEmpty()) {
            return;
        }
        LongSummaryStatistics stamps =
                keys.values().stream().mapToLong(KeyRow::getStamp).summaryStatistics();
        Set<ByteString> stored = tx.readingBetween(
                Stamps.millis(stamps.getMin()),
                Stamps.millis(stamps.getMax()),
                () -> new KeysOfStoredOrders(stamps)
                        .read(
                                tx,
                                bucketOf(keys.firstEntry().getKey()),
                                bucketOf(keys.lastEntry().getKey())));
        keys.entrySet()
                .removeIf(key -> stored.size() >= MOST_ORDERS
                        || stored.contains(ClientKeys.bucketAndStamp(
                                key.getKey(), key.getValue().getStamp())));
    }

    private static int bucketOf(ByteString name) {
        return new OrderRef(name).bucket();
    }

    private Set<ByteString> read(Transaction tx, int firstBucket, int lastBucket) {
        ByteString to = OrderKeys.startOf(lastBucket + 1L);
        for (ByteString start = OrderKeys.startOf(firstBucket); start != null; start = from) {
            from = null;
            tx.scan(OrderLayout.ROWS, start, to, (key, _) -> visit(new OrderRef(key)));
        }
        return stored;
    }

    private boolean visit(OrderRef order) {
        if (order.stamp() > stamps.getMax()) {
            if (++newer % NEWER_BEFORE_A_LEAP == 0) {
                from = OrderRef.of(order.customer(), stamps.getMax()).key();
            }
        } else if (order.stamp() >= stamps.getMin()) {
            stored.add(ClientKeys.bucketAndStamp(order.key(), order.stamp()));
        }
        return from == null && stored.size() < MOST_ORDERS;
    }
}
