package larkspur.storage;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Bloom filters of the tables in which reads often find nothing, as they do for every new idempotency key. RocksDB has a filter
 * for each file, but asking them all costs tens of cache misses where this costs one. A follower reads nothing, so it has none.
 *
 * <p>The loop asks while the checkpoints' thread adds and builds. The loop does not ask about a key that is being added: it
 * finds that in the frozen layer, until the checkpoint is handed back.
 */
final class KeyFilters {
    static final int MISSES_BEFORE_BUILDING = 1000;

    /** A filter then takes 16 MiB. Larger tables go without. */
    private static final int MOST_KEYS = 1 << 22;

    private static final int LEAST_ROOM = 1 << 14;

    private final AtomicReferenceArray<@Nullable Filter> filters = new AtomicReferenceArray<>(Key.TABLES);
    private final AtomicIntegerArray misses = new AtomicIntegerArray(Key.TABLES);
    private final boolean[] tooLarge = new boolean[Key.TABLES];

    boolean rulesOut(Key key) {
        Filter filter = filters.get(key.table());
        return filter != null && !filter.mayHold(key.hashCode());
    }

    void missed(Key key) {
        if (misses.get(key.table()) < MISSES_BEFORE_BUILDING) {
            misses.incrementAndGet(key.table());
        }
    }

    void add(Key key) {
        Filter filter = filters.get(key.table());
        if (filter != null) {
            filter.add(key.hashCode());
        }
    }

    /** Builds the filters that are wanted, and are missing or full. Nothing may be written meanwhile. */
    void build(IntFunction<IntStream> hashesOfTable) {
        for (int table = 0; table < Key.TABLES; table++) {
            Filter old = filters.get(table);
            if (misses.get(table) < MISSES_BEFORE_BUILDING || tooLarge[table] || (old != null && old.room > 0)) {
                continue;
            }
            try (IntStream all = hashesOfTable.apply(table)) {
                int[] hashes = all.limit(MOST_KEYS).toArray();
                tooLarge[table] = hashes.length == MOST_KEYS;
                filters.set(table, tooLarge[table] ? null : new Filter(hashes));
                misses.set(table, 0);
            }
        }
    }

    /** A key sets four bits of one word. When it is full, at four keys a word, it passes one absent key in 200. */
    private static final class Filter {
        private static final int KEYS_IN_WORD = 4;

        private final long[] words;
        private long room;

        Filter(int[] hashes) {
            room = 2L * hashes.length + LEAST_ROOM;
            words = new long[(int) (room / KEYS_IN_WORD)];
            for (int hash : hashes) {
                add(hash);
            }
        }

        void add(int hash) {
            words[wordOf(hash)] |= bitsOf(hash);
            room--;
        }

        boolean mayHold(int hash) {
            return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
        }

        private int wordOf(int hash) {
            return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
        }

        /** A shift uses only the low six bits of its distance. */
        private static long bitsOf(int hash) {
            long places = Key.mix(hash);
            return 1L << places | 1L << (places >> 6) | 1L << (places >> 12) | 1L << (places >> 18);
        }
    }
}
