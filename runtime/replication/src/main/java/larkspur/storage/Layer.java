package larkspur.storage;

import static larkspur.storage.Arena.NONE;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import larkspur.storage.Effect.Kind;
import org.jspecify.annotations.Nullable;

/**
 * The latest effect on each of some rows, which hides what lies below. {@link Kind#INSERT} marks a row that no lower layer
 * shows, so that deleting it need leave nothing behind. A change that is given an {@link Undo} can be taken back.
 */
final class Layer {
    /** A deleted range hides only lower layers. Rows of this layer that lie within it were written later. */
    private record Range(Effect effect, Key to) {
        boolean holds(Key key) {
            return !key.isBefore(effect.key()) && key.isBefore(to);
        }
    }

    private final Arena arena = new Arena();
    private final @Nullable RowMap[] tables = new RowMap[Key.TABLES];
    private final List<Range> ranges = new ArrayList<>();
    private final long[] ahead = new long[2 * Arena.PREFETCHED_ROWS];
    private long heapBytes;

    long heapBytes() {
        return heapBytes;
    }

    /** Empties it, for use again. Tables that grew anew at each checkpoint would fill the old generation with garbage. */
    void clear() {
        arena.clear();
        ranges.clear();
        heapBytes = 0;
        Arrays.stream(tables).filter(Objects::nonNull).forEach(RowMap::clear);
    }

    /** The row's value. Where this layer has nothing to say of the key, it asks {@code below}. */
    @Nullable
    ByteString get(KeyView key, Function<KeyView, @Nullable ByteString> below) {
        RowMap table = tables[key.table()];
        int row = table == null || table.isEmpty() ? NONE : table.rowAt(table.slotOf(key));
        if (row != NONE) {
            return arena.kind(row) == Kind.DELETE ? null : arena.value(row);
        }
        return ranges.isEmpty() || rangeHolding(key.toKey()) == null ? below.apply(key) : null;
    }

    /** Brings the places of an entry's first rows into the CPU's cache. No load waits for another, so their misses overlap. */
    void prefetch(EffectReader effects) {
        int count = 0;
        while (count < ahead.length && effects.next()) {
            ahead[count++] = (long) effects.hash << Integer.SIZE | effects.table();
        }
        for (int index = 0; index < count; index++) {
            ahead[index] = table((int) ahead[index]).firstProbe((int) (ahead[index] >> Integer.SIZE));
        }
        int found = 0;
        for (int index = 0; index < count; index++) {
            ahead[found] = ahead[index];
            found += ahead[index] != NONE && ahead[index] >>> Integer.SIZE == 0 ? 1 : 0;
        }
        arena.prefetch(ahead, 0, found, 1);
    }

    /** Stores a row, or the mark that one is deleted. */
    void put(EffectReader effect, @Nullable Undo undo) {
        RowMap table = table(effect.table());
        int slot = table.slotOf(effect);
        int old = table.rowAt(slot);
        Kind kind = effect.kind();
        if (old != NONE && kind != Kind.DELETE) {
            kind = Arena.isNew(old) ? Kind.INSERT : Kind.PUT;
        }
        change(table, slot, effect.hash, arena.store(kind, effect), undo);
    }

    /** Drops the effect's row without a trace, if no lower layer shows one. Returns whether it did. */
    boolean forgetNew(EffectReader effect, @Nullable Undo undo) {
        RowMap table = table(effect.table());
        int slot = table.slotOf(effect);
        int row = table.rowAt(slot);
        if (!Arena.isNew(row)) {
            return false;
        }
        change(table, slot, effect.hash, NONE, undo);
        return true;
    }

    /** Drops what this layer has under the key, which lets the layer below decide. */
    void forget(Key key, @Nullable Undo undo) {
        RowMap table = table(key.table());
        int slot = table.slotOf(key);
        if (table.rowAt(slot) != NONE) {
            change(table, slot, key.hashCode(), NONE, undo);
        }
    }

    void deleteRange(Effect effect, @Nullable Undo undo) {
        Range range = new Range(effect, Key.of(effect.value()));
        table(effect.key().table())
                .inOrder()
                .mapToObj(arena::key)
                .filter(range::holds)
                .forEach(key -> forget(key, undo));
        ranges.add(range);
        if (undo != null) {
            undo.note(this, NONE, NONE);
        }
    }

    private void change(RowMap table, int slot, int hash, int row, @Nullable Undo undo) {
        int old = table.rowAt(slot);
        heapBytes += table.set(slot, hash, row);
        if (undo == null) {
            release(old);
        } else {
            undo.note(this, old, row);
        }
    }

    void revert(int before, int after) {
        if (before == NONE && after == NONE) {
            ranges.removeLast();
            return;
        }
        Key key = arena.key(before == NONE ? after : before);
        RowMap table = table(key.table());
        change(table, table.slotOf(key), key.hashCode(), before, null);
    }

    void release(int row) {
        if (row != NONE) {
            arena.free(row);
        }
    }

    RowMap table(int number) {
        RowMap table = tables[number];
        if (table == null) {
            table = new RowMap(arena);
            tables[number] = table;
        }
        return table;
    }

    /** What makes the layer below look like this one. It is good until the layer changes, and may be read off the loop. */
    SortedEffects effects() {
        return action -> {
            SortedEffects.of(ranges.stream().map(Range::effect)).forEach(action);
            EffectReader reader = new EffectReader();
            for (RowMap table : tables) {
                if (table != null) {
                    table.inOrder().forEach(row -> action.accept(arena.read(row, reader)));
                }
            }
        };
    }

    /** Walks one table of this layer and of those below it, as one. */
    Cursor over(Cursor below, Key from, Key to) {
        RowMap table = tables[from.table()];
        return table == null || (table.isEmpty() && ranges.isEmpty()) ? below : new Merged(table, below, to);
    }

    private @Nullable Range rangeHolding(Key key) {
        for (Range range : ranges) {
            if (range.holds(key)) {
                return range;
            }
        }
        return null;
    }

    private final class Merged implements Cursor {
        private final RowMap rows;
        private final Cursor below;
        private final Key to;
        private Iterator<Key> ownKeys = Collections.emptyIterator();
        private @Nullable Key ownKey;
        private @Nullable Key belowKey;
        /** The current row, unless that comes from below. */
        private int current = NONE;

        Merged(RowMap rows, Cursor below, Key to) {
            this.rows = rows;
            this.below = below;
            this.to = to;
        }

        @Override
        public @Nullable Key seek(Key from) {
            if (!from.isBefore(to)) {
                return null;
            }
            ownKeys = rows.keys(from, to);
            ownKey = ownKeys.hasNext() ? ownKeys.next() : null;
            belowKey = below.seek(from);
            return settle();
        }

        @Override
        public @Nullable Key next() {
            step();
            return settle();
        }

        private void step() {
            if (current == NONE || Objects.equals(ownKey, belowKey)) {
                belowKey = below.next();
            }
            if (current != NONE) {
                ownKey = ownKeys.hasNext() ? ownKeys.next() : null;
            }
        }

        private @Nullable Key settle() {
            while (true) {
                Range range = belowKey == null ? null : rangeHolding(belowKey);
                if (range != null) {
                    belowKey = below.seek(range.to);
                } else if (ownKey == null || (belowKey != null && belowKey.isBefore(ownKey))) {
                    current = NONE;
                    return belowKey;
                } else {
                    current = rows.rowAt(rows.slotOf(ownKey));
                    if (arena.kind(current) != Kind.DELETE) {
                        return ownKey;
                    }
                    step();
                }
            }
        }

        @Override
        public ByteString value() {
            return current == NONE ? below.value() : arena.value(current);
        }

        @Override
        public void close() {
            below.close();
        }
    }
}
