package larkspur.storage;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The hashes of a table's keys, in the order of their {@linkplain Key#prefix prefixes}. It serves a scan of a customer's rows, and a sweep
 * through all customers. A tree would cost each new row twenty cache misses, and three objects for the collector to copy. Nothing is
 * removed, so it may give hashes whose rows have gone, and repeats.
 */
final class PrefixIndex {
    /** After every prefix. */
    static final long END = Long.MAX_VALUE;

    /** Reading so many in a row takes no longer than a search of the others. */
    private static final int MOST_UNSORTED = 512;

    /** Each has a prefix in the high half, and a key's hash in the low. New ones are sorted in when a scan needs that. */
    private long[] entries = new long[8];

    private int size;
    private int sorted;
    private boolean used;

    int size() {
        return size;
    }

    /** Returns false if it has not been asked since it was last cleared, and so is not worth keeping. */
    boolean clearIfUsed() {
        if (!used) {
            return false;
        }
        size = 0;
        sorted = 0;
        used = false;
        return true;
    }

    void add(int prefix, int keyHash) {
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size);
        }
        entries[size++] = (long) prefix << Integer.SIZE | Integer.toUnsignedLong(keyHash);
    }

    /** Returns false, having given only some, if there are more than the limit. */
    boolean find(int prefix, int limit, IntConsumer keyHashes) {
        used = true;
        if (size - sorted > MOST_UNSORTED) {
            sortIn();
        }
        int found = 0;
        for (int at = firstOf(prefix); at < sorted && prefixAt(at) == prefix && ++found <= limit; at++) {
            keyHashes.accept((int) entries[at]);
        }
        for (int at = sorted; at < size; at++) {
            if (prefixAt(at) == prefix && ++found <= limit) {
                keyHashes.accept((int) entries[at]);
            }
        }
        return found <= limit;
    }

    /** The first prefix after this one, or {@link #END}. */
    long after(int prefix) {
        sortIn();
        int at = prefix == Integer.MAX_VALUE ? size : firstOf(prefix + 1);
        return at < size ? prefixAt(at) : END;
    }

    /** Merges from the back, so that each sorted entry moves once. */
    private void sortIn() {
        if (sorted == size) {
            return;
        }
        long[] added = Arrays.copyOfRange(entries, sorted, size);
        Arrays.sort(added);
        int end = sorted;
        for (int left = added.length; left > 0; left--) {
            int place = placeOf(added[left - 1], end);
            System.arraycopy(entries, place, entries, place + left, end - place);
            entries[place + left - 1] = added[left - 1];
            end = place;
        }
        sorted = size;
    }

    private int firstOf(int prefix) {
        return placeOf((long) prefix << Integer.SIZE, sorted);
    }

    /** How many of the first entries are less than this one. The JDK's search may stop at any of several equal ones. */
    private int placeOf(long entry, int among) {
        int low = 0;
        for (int high = among; low < high; ) {
            int middle = (low + high) >>> 1;
            if (entries[middle] < entry) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int prefixAt(int at) {
        return (int) (entries[at] >> Integer.SIZE);
    }
}
