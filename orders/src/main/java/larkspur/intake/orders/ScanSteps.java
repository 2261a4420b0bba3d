package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.intake.tables.Tables;
import larkspur.spi.Transaction;

/** Bounds one step of a sweep through the orders or their keys. A count of rows would not do, since a scan also steps over deleted ones. */
public final class ScanSteps {
    private static final long MOST_EVER_STORED = 16_384;

    private ScanSteps() {}

    /** A step covers no more buckets than have ever had a few thousand orders, but at least the rest of one. */
    public static ByteString endOf(Transaction tx, ByteString from) {
        long accepted = Tables.TOTALS.get(tx).getAccepted();
        return OrderKeys.startOf(new OrderRef(from).bucket()
                + Math.ceilDiv(MOST_EVER_STORED * tx.range().size(), accepted + 1));
    }
}
