package larkspur.simulators;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sorted tables that outlast a simulator's process. Calls, both ways, are on the loop. */
public interface Store {
    /** The names and their order are part of the stored format. */
    enum Table {
        /** Ledger lines by number, which are written in order. */
        LEDGER,
        /** Stock ledger lines by number. */
        STOCK_LEDGER,
        /** The numbers of an order's ledger lines. A write here is appended to the row. */
        ORDERS,
        KEYS,
        /** Free units by SKU. */
        STOCK,
        /** What regions have told each other about stock. */
        COUNTERS,
        TOTALS,
        /** Each caller's fence and highest position. */
        CALLERS,
        /** The numbers of ledger lines, by caller and position. */
        POSITIONS
    }

    /** Nobody changes the bytes once they are handed over. */
    @SuppressWarnings("ArrayRecordComponent")
    record Row(byte[] key, byte[] value) {}

    /** Rows to write together. It no longer changes, so any thread may read it. */
    interface Batch {
        void writeTo(Sink sink);
    }

    /** Takes the rows of a batch. */
    interface Sink {
        void put(Table table, byte[] key, byte[] value);
    }

    byte @Nullable [] get(Table table, byte[] key);

    /** The first rows from this key on, in the order of unsigned bytes. Long lines of the ledger end it sooner. Not for keys or orders. Any thread may call it. */
    List<Row> scan(Table table, byte[] from, int limit);

    /**
     * Writes all of the batch or none. When {@code done} runs the rows survive the process; reads may see them sooner. One
     * batch at a time.
     */
    void write(Batch batch, Runnable done);
}
