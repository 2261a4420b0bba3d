package larkspur.storage;

/**
 * Brings what some effects will touch in a layer into the CPU's cache at once. Keys are random and tables are large, so each effect
 * misses once for its slot, and again if it replaces a row. Storing one after another would wait for each miss in turn.
 */
final class RowPrefetch {
    private final EffectReader ahead = new EffectReader();
    private final int[] hashes = new int[Arena.PREFETCHED_ROWS];
    private final int[] tableNumbers = new int[Arena.PREFETCHED_ROWS];

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    /** Looks at the next few effects without moving the reader, and returns how many. */
    int run(EffectReader effects, Layer layer) {
        ahead.overRestOf(effects);
        int count = 0;
        for (; count < hashes.length && ahead.next(); count++) {
            hashes[count] = ahead.hash;
            tableNumbers[count] = ahead.table();
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += layer.table(tableNumbers[i]).firstSlot(hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += layer.table(tableNumbers[i]).firstByteOfRow(hashes[i]);
        }
        loaded = sum;
        return count;
    }

    int hashOf(int effect) {
        return hashes[effect];
    }
}
