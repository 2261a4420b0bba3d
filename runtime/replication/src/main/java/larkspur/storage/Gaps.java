package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Ranges that scans found empty. A queue is scanned from its start and deleted from its front, so without these each scan
 * would walk over the tombstones of every row taken so far. A timer is scanned ten times a second even if it has never had a row,
 * and would read a block from each file that has another row of its table.
 */
final class Gaps {
    private static final int MOST_GAPS = 256;

    /** A table's byte, and perhaps the letter of a section. */
    private static final int BYTES_OF_A_START = 2;

    /** From each gap's start to its end. No two overlap. */
    private final NavigableMap<Key, Key> gaps = new TreeMap<>();

    private final BitSet tablesWithDeletes = new BitSet(Key.TABLES);
    private final BitSet tablesWithGaps = new BitSet(Key.TABLES);

    /** The tables and prefixes at which recent scans began. */
    private final long[] recentStarts = new long[MOST_GAPS];

    /** The first key, from this one on, that may have a row. */
    Key skip(Key from) {
        Map.Entry<Key, Key> gap = tablesWithGaps.get(from.table()) ? gaps.floorEntry(from) : null;
        return gap != null && from.isBefore(gap.getValue()) ? gap.getValue() : from;
    }

    /** @param first the first row that a scan of this range has found */
    void scanned(Key from, Key to, @Nullable Key first) {
        boolean unused = first == null && from.bytes().length <= BYTES_OF_A_START;
        if (unused || (tablesWithDeletes.get(from.table()) && mayBeRepeated(from))) {
            add(from, first == null ? to : first);
        }
    }

    /** A customer's list or a step of a sweep is not. Its gap would only slow the table's writes, and push out the queues' gaps. */
    private boolean mayBeRepeated(Key from) {
        if (from.bytes().length <= BYTES_OF_A_START) {
            return true;
        }
        long start = (long) from.prefix() << Byte.SIZE | from.table();
        int place = Math.floorMod(Key.mix(start), recentStarts.length);
        boolean seen = recentStarts[place] == start;
        recentStarts[place] = start;
        return seen;
    }

    private void add(Key from, Key to) {
        if (!skip(from).isBefore(to)) {
            return;
        }
        if (gaps.size() >= MOST_GAPS) {
            gaps.clear();
        }
        Map.Entry<Key, Key> before = gaps.floorEntry(from);
        Key start = before != null && from.isBefore(before.getValue()) ? before.getKey() : from;
        gaps.subMap(start, to).clear();
        gaps.put(start, to);
        tablesWithGaps.set(start.table());
    }

    void deleted(int table) {
        tablesWithDeletes.set(table);
    }

    void written(int table, ByteString row) {
        if (!tablesWithGaps.get(table)) {
            return;
        }
        Key key = Key.of(row);
        if (!key.isBefore(skip(key))) {
            return;
        }
        if (tablesWithDeletes.get(table)) {
            gaps.put(gaps.floorKey(key), key);
        } else {
            // A table that has come into use must not pay for a search at each write.
            forget(table);
        }
    }

    /** For when rows may have come into unused tables in another way than through {@link #written}. */
    void forgetUnused() {
        IntStream.range(0, Key.TABLES)
                .filter(table -> tablesWithGaps.get(table) && !tablesWithDeletes.get(table))
                .forEach(this::forget);
    }

    private void forget(int table) {
        gaps.keySet().removeIf(start -> start.table() == table);
        tablesWithGaps.clear(table);
    }
}
