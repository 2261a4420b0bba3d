package larkspur.storage;

import java.util.Arrays;

/**
 * What one uncommitted entry changed in memory. The rows that it replaced stay in their arenas until it commits, so noting a
 * change copies nothing.
 */
final class Undo {
    private static final int FIRST_ROOM = 32;

    private Layer[] layers = new Layer[FIRST_ROOM];
    /** For each change, the row before and the row after. With neither, it is a deleted range. */
    private int[] rows = new int[2 * FIRST_ROOM];

    private int count;

    void note(Layer layer, int before, int after) {
        if (count == layers.length) {
            layers = Arrays.copyOf(layers, 4 * count);
            rows = Arrays.copyOf(rows, 2 * layers.length);
        }
        // Storing a reference makes the collector's barrier wait for all earlier stores, and it is nearly always the
        // same one.
        if (!layer.equals(layers[count])) {
            layers[count] = layer;
        }
        rows[2 * count] = before;
        rows[2 * count + 1] = after;
        count++;
    }

    /** Later entries must have been reverted first. */
    void revert() {
        for (; count > 0; count--) {
            layers[count - 1].revert(rows[2 * count - 2], rows[2 * count - 1]);
        }
    }

    /** Leaves it ready for another entry. */
    void commit() {
        for (int change = count - 1; change >= 0; change--) {
            layers[change].release(rows[2 * change]);
        }
        count = 0;
    }
}
