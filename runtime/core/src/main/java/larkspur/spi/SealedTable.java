package larkspur.spi;

import com.google.protobuf.ByteString;

/**
 * Says how the rows of a table that grows with history are sealed into files that are not merged again. Sealing changes no row, and
 * a sealed one is read, replaced and deleted like any other. Every replica calls these methods, off the loop too, and shares its files
 * with the others only if it gets the same answers. They must not throw. See journal/sealed-files.md.
 */
public interface SealedTable {
    /**
     * What storage must know of a row. Its times are those by which {@link Transaction#readingBetween} finds it.
     *
     * @param finished whether it is expected to change no more
     * @param erases whether its earlier versions must leave the disk
     */
    record Facts(boolean finished, boolean erases, long earliestMillis, long latestMillis) {
        public static final Facts UNFINISHED = new Facts(false, false, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    Table<?> table();

    Facts examine(ByteString key, ByteString row);

    /**
     * A table that is read in lists, whose keys share their first four bytes and run from the newest to the oldest. A row is found by
     * its earliest time and by its latest, and by none between them. Any other table is best read by whole keys.
     */
    interface Listed extends SealedTable {
        /** The latest time of any row with this key. */
        long millisOf(ByteString key);

        /** No row in the range, with this time or an earlier one, lies before the result. If nothing is known, that is {@code from}. */
        ByteString firstKey(ByteString from, ByteString to, long latestMillis);
    }
}
