package larkspur.storage;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Finds the hashes of a table's keys by the hash of their prefix. It serves scans of a few rows, such as a customer's, at one
 * cache miss for each new row, where a tree takes twenty. Nothing is removed, so it may give hashes whose rows have gone, and
 * repeats.
 */
final class PrefixIndex {
    /** Each has a prefix's hash in the high half, and a key's in the low. The first is not used. */
    private long[] entries = new long[8];

    private int[] earlier = new int[entries.length];
    private int[] latest = new int[entries.length];
    private int size;
    private boolean used;

    int size() {
        return size;
    }

    /** Returns false if it has not been asked since it was last cleared, and so is not worth keeping. */
    boolean clearIfUsed() {
        if (!used) {
            return false;
        }
        Arrays.fill(latest, 0);
        size = 0;
        used = false;
        return true;
    }

    void add(int prefixHash, int keyHash) {
        if (++size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size);
            earlier = new int[entries.length];
            latest = new int[entries.length];
            for (int entry = 1; entry < size; entry++) {
                link(entry);
            }
        }
        entries[size] = (long) prefixHash << Integer.SIZE | Integer.toUnsignedLong(keyHash);
        link(size);
    }

    /** Returns false, having given only some, if there are more than the limit. */
    boolean find(int prefixHash, int limit, IntConsumer keyHashes) {
        used = true;
        int found = 0;
        for (int entry = latest[chainOf(prefixHash)]; entry != 0; entry = earlier[entry]) {
            if (prefixHashOf(entry) == prefixHash) {
                if (++found > limit) {
                    return false;
                }
                keyHashes.accept((int) entries[entry]);
            }
        }
        return true;
    }

    private void link(int entry) {
        int chain = chainOf(prefixHashOf(entry));
        earlier[entry] = latest[chain];
        latest[chain] = entry;
    }

    private int prefixHashOf(int entry) {
        return (int) (entries[entry] >> Integer.SIZE);
    }

    private int chainOf(int prefixHash) {
        return prefixHash & (latest.length - 1);
    }
}
