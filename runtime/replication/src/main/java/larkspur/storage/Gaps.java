package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Ranges that scans found empty. A queue is scanned from its start and deleted from its front, so without these each scan
 * would walk over the tombstones of every row taken so far.
 */
final class Gaps {
    private static final int MOST_GAPS = 256;

    /** From each gap's start to its end. No two overlap. */
    private final NavigableMap<Key, Key> gaps = new TreeMap<>();

    private final BitSet tablesWithDeletes = new BitSet(Key.TABLES);
    private final BitSet tablesWithGaps = new BitSet(Key.TABLES);

    /** The first key, from this one on, that may have a row. */
    Key skip(Key from) {
        Map.Entry<Key, Key> gap = tablesWithGaps.get(from.table()) ? gaps.floorEntry(from) : null;
        return gap != null && from.isBefore(gap.getValue()) ? gap.getValue() : from;
    }

    void foundEmpty(Key from, Key to) {
        if (!tablesWithDeletes.get(from.table()) || !skip(from).isBefore(to)) {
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
        if (key.isBefore(skip(key))) {
            gaps.put(gaps.floorKey(key), key);
        }
    }
}
