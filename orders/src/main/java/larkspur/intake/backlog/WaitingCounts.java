package larkspur.intake.backlog;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import larkspur.intake.tables.Tables;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Transaction;

/** Counts the waiting orders of each bucket, so that a split can divide millions of them without reading one. */
public final class WaitingCounts {
    private WaitingCounts() {}

    public static void add(Transaction tx, ByteString order, int delta) {
        ByteString bucket = order.substring(0, Short.BYTES);
        long count = Tables.WAITING_COUNTS.getOrEmpty(tx, bucket).getValue() + delta;
        if (count == 0) {
            Tables.WAITING_COUNTS.delete(tx, bucket);
        } else {
            Tables.WAITING_COUNTS.put(tx, bucket, UInt64Value.of(count));
        }
    }

    /** Drops the other half's counts, and returns the sum of the upper half's. */
    static long divide(Transaction tx, Half half) {
        long[] upper = {0};
        ByteString first = Bytes.of(half.whole().upperHalf().first()).substring(Long.BYTES - Short.BYTES);
        Tables.WAITING_COUNTS.scan(tx, ByteString.EMPTY, first, (_, count) -> {
            upper[0] += count.getValue();
            return true;
        });
        half.dropByBucket(tx, Tables.WAITING_COUNTS, ByteString.EMPTY);
        return upper[0];
    }
}
