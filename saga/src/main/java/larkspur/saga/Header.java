package larkspur.saga;

import com.google.protobuf.ByteString;
import java.time.Duration;
import larkspur.platform.Loop;
import larkspur.rules.Rows;
import larkspur.rules.Table;
import larkspur.saga.v1.StoreHeader;
import larkspur.saga.v1.StoreHeaderOrBuilder;

/**
 * The runtime's numbers for one store: its clock, the outbox's bounds, the inbox's marks and the last task's number. They share
 * a row, which joins each entry that changes any of them.
 *
 * <p>The clock tells how long the store has had a leader. Back-off, budgets and the expiry of keys run on it, so no node's time
 * of day can hurry or stop them. Each leader carries on from the last reading that was committed.
 */
final class Header {
    private static final Table<StoreHeader> HEADER = new Table<>('H', StoreHeader.getDefaultInstance());
    private static final int FORMAT = 3;

    private final Loop loop;
    private final Rows rows;
    private final Runnable requestSeal;
    private final StoreHeader.Builder row;
    private final long startNanos;
    private final long startMillis;
    private boolean changed;

    Header(Loop loop, Rows rows, boolean coldStart, Runnable requestSeal) {
        StoreHeader stored = HEADER.get(rows, ByteString.EMPTY);
        if (stored != null && stored.getFormat() != FORMAT) {
            throw new IllegalStateException(
                    "a store has format " + stored.getFormat() + ", and this version reads only " + FORMAT);
        }
        this.loop = loop;
        this.rows = rows;
        this.requestSeal = requestSeal;
        this.row = stored == null ? StoreHeader.newBuilder().setFormat(FORMAT) : stored.toBuilder();
        this.startNanos = loop.nanoTime();
        this.startMillis = row.getElapsedMillis();
        // A store that has never counted its incarnations may have had cold starts that nobody noticed.
        if (coldStart || row.getIncarnation() == 0) {
            row.setIncarnation(row.getIncarnation() + 1);
            row.getOutboxBuilder().setReconcileUpTo(row.getOutboxOrBuilder().getLast());
        }
        change();
    }

    long elapsedMillis() {
        return startMillis + (loop.nanoTime() - startNanos) / 1_000_000;
    }

    int incarnation() {
        return row.getIncarnation();
    }

    StoreHeaderOrBuilder read() {
        return row;
    }

    /** What is set here commits with whatever else is written before the next seal. */
    StoreHeader.Builder change() {
        if (!changed) {
            changed = true;
            requestSeal.run();
        }
        return row;
    }

    void saveClockAfter(Duration age) {
        if (!changed && elapsedMillis() - row.getElapsedMillis() >= age.toMillis()) {
            change();
        }
    }

    void seal() {
        if (changed) {
            changed = false;
            HEADER.put(
                    rows,
                    ByteString.EMPTY,
                    row.setElapsedMillis(elapsedMillis()).build());
        }
    }
}
