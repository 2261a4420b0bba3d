package larkspur.storage;

import static larkspur.storage.Arena.NONE;

import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one table's rows in an arena: by a hash of the key, and also by prefix or in order once scans need that. A caller
 * looks a key's slot up once, and then reads and changes that slot.
 */
final class RowMap {
    private static final int SLOT_BYTES = 3 * Long.BYTES;
    private static final int LEAST_SLOTS = 8;

    /** A scan sorts its prefix's rows afresh, unless there are more than this. */
    private static final int MOST_IN_PREFIX = 512;

    /** A finished order and its key. The CPU follows a longer row by itself. */
    private static final int PREFETCHED_BYTES = 320;

    private final Arena arena;
    /** A key's hash in the high half and its row in the low, or zero. Probed linearly, and never over half full. */
    private long[] slots = new long[LEAST_SLOTS];

    private int size;
    private int largestSize;
    private @Nullable NavigableSet<Key> sorted;
    private @Nullable PrefixIndex prefixes;

    RowMap(Arena arena) {
        this.arena = arena;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Keeps about as much room as it has needed since it was last cleared. */
    void clear() {
        if (slots.length > Math.max(LEAST_SLOTS, 8 * largestSize)) {
            slots = new long[Math.max(LEAST_SLOTS, 4 * Integer.highestOneBit(largestSize))];
        } else {
            Arrays.fill(slots, 0);
        }
        size = 0;
        largestSize = 0;
        sorted = null;
        if (prefixes != null && !prefixes.clearIfUsed()) {
            prefixes = null;
        }
    }

    int slotOf(Key key) {
        return slotOf(KeyView.of(key));
    }

    /** The key's slot, or the empty one where it would go. */
    int slotOf(KeyView key) {
        int slot = wrap(key.hash);
        while (slots[slot] != 0 && !(hashIn(slots[slot]) == key.hash && arena.hasKey(rowAt(slot), key))) {
            slot = wrap(slot + 1);
        }
        return slot;
    }

    /** The row in the first slot for this hash, below a high half that is zero only if it has that hash. It takes no branch. */
    long firstProbe(int hash) {
        return slots[wrap(hash)] ^ (long) hash << Integer.SIZE;
    }

    int rowAt(int slot) {
        return (int) slots[slot];
    }

    /** Puts a row in its key's slot, or empties the slot. Returns by how many bytes the table has grown. */
    int set(int slot, int hash, int row) {
        int old = rowAt(slot);
        if (row == NONE) {
            remove(slot);
        } else {
            slots[slot] = (long) hash << Integer.SIZE | row;
            if (old == NONE) {
                added(hash, row);
            }
        }
        return heapBytes(row) - heapBytes(old);
    }

    /** Leaves out free blocks, so that it does not depend on the order of slots. */
    private int heapBytes(int row) {
        return row == NONE ? 0 : SLOT_BYTES + arena.blockBytes(row);
    }

    private void added(int hash, int row) {
        if (sorted != null) {
            sorted.add(arena.key(row));
        } else if (prefixes != null && prefixes.size() > 2 * size + MOST_IN_PREFIX) {
            // Most of it is of rows that have gone.
            prefixes = null;
        } else if (prefixes != null) {
            prefixes.add(arena.prefix(row), hash);
        }
        largestSize = Math.max(largestSize, ++size);
        if (size > slots.length / 2) {
            grow();
        }
    }

    private void remove(int slotToEmpty) {
        if (--size == 0) {
            sorted = null;
        } else if (sorted != null) {
            sorted.remove(arena.key(rowAt(slotToEmpty)));
        }
        // Moves back each later row of the run that a probe would otherwise no longer reach.
        int hole = slotToEmpty;
        for (int slot = wrap(hole + 1); slots[slot] != 0; slot = wrap(slot + 1)) {
            if (wrap(slot - hashIn(slots[slot])) >= wrap(slot - hole)) {
                slots[hole] = slots[slot];
                hole = slot;
            }
        }
        slots[hole] = 0;
    }

    /** The keys of a range that is not empty, in order. The table must not change meanwhile. */
    Iterator<Key> keys(Key from, Key to) {
        // A table that is only ever scanned widely is a queue, whose keys mostly share one prefix.
        boolean byPrefix = sorted == null && (prefixes != null || from.sharesPrefix(to));
        return byPrefix ? new KeysByPrefix(from, to) : tree().subSet(from, to).iterator();
    }

    private NavigableSet<Key> tree() {
        if (sorted == null) {
            sorted = new TreeSet<>(inOrder().mapToObj(arena::key).toList());
            prefixes = null;
        }
        return sorted;
    }

    private PrefixIndex prefixes() {
        if (prefixes == null) {
            prefixes = new PrefixIndex();
            for (long slot : slots) {
                if (slot != 0) {
                    prefixes.add(arena.prefix((int) slot), hashIn(slot));
                }
            }
        }
        return prefixes;
    }

    /** Sorts the keys of one prefix at a time, and goes on in the tree if one has too many. */
    private final class KeysByPrefix implements Iterator<Key> {
        private final PrefixIndex index = prefixes();
        private final Key from;
        private final Key to;
        private final long lastPrefix;
        private Iterator<Key> keys = Collections.emptyIterator();
        private @Nullable Key given;
        private long prefix;

        KeysByPrefix(Key from, Key to) {
            this.from = from;
            this.to = to;
            this.lastPrefix = to.table() == from.table() ? to.prefix() : Integer.MAX_VALUE;
            take(from.prefix());
        }

        @Override
        public boolean hasNext() {
            while (!keys.hasNext() && prefix < lastPrefix) {
                prefix = index.after((int) prefix);
                if (prefix <= lastPrefix) {
                    take((int) prefix);
                }
            }
            return keys.hasNext();
        }

        @Override
        public Key next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            given = keys.next();
            return given;
        }

        private void take(int wanted) {
            NavigableSet<Key> few = new TreeSet<>();
            if (index.find(wanted, MOST_IN_PREFIX, hash -> addKeys(hash, wanted, few))) {
                prefix = wanted;
                keys = few.iterator();
            } else {
                prefix = PrefixIndex.END;
                keys = tree().subSet(given == null ? from : given, given == null, to, false)
                        .iterator();
            }
        }

        private void addKeys(int hash, int wanted, Set<Key> few) {
            for (int slot = wrap(hash); slots[slot] != 0; slot = wrap(slot + 1)) {
                if (hashIn(slots[slot]) == hash) {
                    Key key = arena.key(rowAt(slot));
                    if (key.prefix() == wanted && !key.isBefore(from) && key.isBefore(to)) {
                        few.add(key);
                    }
                }
            }
        }
    }

    /** Changes nothing, so it may run off the loop once the table has stopped changing. */
    IntStream inOrder() {
        long[] rows = new long[size];
        int count = 0;
        for (long slot : slots) {
            if (slot != 0) {
                rows[count++] = (int) slot;
            }
        }
        KeyOrder.sort(arena, rows);
        return IntStream.range(0, rows.length).map(i -> {
            if (i % Arena.PREFETCHED_ROWS == 0) {
                arena.prefetch(rows, i, Math.min(rows.length, i + Arena.PREFETCHED_ROWS), PREFETCHED_BYTES);
            }
            return (int) rows[i];
        });
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long row : old) {
            if (row != 0) {
                int slot = wrap(hashIn(row));
                while (slots[slot] != 0) {
                    slot = wrap(slot + 1);
                }
                slots[slot] = row;
            }
        }
    }

    private int wrap(int slot) {
        return slot & (slots.length - 1);
    }

    private static int hashIn(long slot) {
        return (int) (slot >> Integer.SIZE);
    }
}
