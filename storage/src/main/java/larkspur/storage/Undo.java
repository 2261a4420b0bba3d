package larkspur.storage;

import org.jspecify.annotations.Nullable;

/**
 * What one uncommitted entry changed in memory. The rows that it replaced stay in their arenas until it commits, so noting a
 * change copies nothing.
 */
final class Undo {
    /** With neither row, it is a deleted range. */
    private record Change(
            Layer layer, int before, int after, @Nullable Change earlier) {}

    private @Nullable Change last;

    void note(Layer layer, int before, int after) {
        last = new Change(layer, before, after, last);
    }

    /** Later entries must have been reverted first. */
    void revert() {
        for (; last != null; last = last.earlier) {
            last.layer.revert(last.before, last.after);
        }
    }

    void commit() {
        for (; last != null; last = last.earlier) {
            last.layer.release(last.before);
        }
    }
}
