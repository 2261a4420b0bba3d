package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.OptionalInt;

/**
 * One service's part in a split, in one of the two shards and for one leader's term. Nothing else writes the service's own tables from its
 * first call to its last, so it may remember what it has read. A later leader begins again with a new one.
 */
public interface Divider {
    /** Whether one of the child's subjects, for which some service has work outstanding, is open. This must not throw. */
    default boolean countsAsOpen(ByteString subject) {
        return false;
    }

    /**
     * Reads a few more of the rows that {@link #divide} needs and that may be large, so that no turn of the loop reads them all.
     *
     * @return their size, or nothing if none is left
     */
    default OptionalInt readAhead() {
        return OptionalInt.empty();
    }

    /**
     * The shard's first transaction. Rows that it leaves are in both shards, but each gets only the events and requests of its own buckets.
     * Whatever it reads row by row, {@link Service#splitWaitsFor} must bound.
     */
    void divide(Transaction tx);
}
