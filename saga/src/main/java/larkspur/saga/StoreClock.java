package larkspur.saga;

import com.google.protobuf.ByteString;
import java.time.Duration;
import larkspur.platform.Loop;
import larkspur.rules.Rows;
import larkspur.rules.Table;
import larkspur.saga.v1.StoreHeader;

/**
 * How long a store has had a leader. Back-off, budgets and the expiry of keys run on it, so no node's time of day can hurry
 * or stop them. Each leader carries on from the last reading that was committed, which shares a row with the store's format.
 */
final class StoreClock {
    private static final Table<StoreHeader> HEADER = new Table<>('H', StoreHeader.getDefaultInstance());
    private static final int FORMAT = 2;

    private final Loop loop;
    private final Rows rows;
    private final long startNanos;
    private final long startMillis;
    private long savedMillis;

    StoreClock(Loop loop, Rows rows) {
        StoreHeader header = HEADER.getOrEmpty(rows, ByteString.EMPTY);
        if (header.getFormat() > FORMAT) {
            throw new IllegalStateException(
                    "a store has format " + header.getFormat() + ", and this version reads only " + FORMAT);
        }
        this.loop = loop;
        this.rows = rows;
        this.startNanos = loop.nanoTime();
        this.startMillis = header.getElapsedMillis();
        saveAfter(Duration.ZERO);
    }

    long millis() {
        return startMillis + (loop.nanoTime() - startNanos) / 1_000_000;
    }

    /** Writes the reading if the last one is at least this old. */
    void saveAfter(Duration age) {
        long now = millis();
        if (now - savedMillis >= age.toMillis()) {
            savedMillis = now;
            HEADER.put(
                    rows,
                    ByteString.EMPTY,
                    StoreHeader.newBuilder()
                            .setFormat(FORMAT)
                            .setElapsedMillis(now)
                            .build());
        }
    }
}
