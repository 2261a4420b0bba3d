package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest effect on each of some rows, which hides what lies below. Each table is a hash map, and its keys are kept
 * sorted only once it has been scanned.
 */
final class Layer {
    private static final class Table {
        final RowMap rows = new RowMap();

        @Nullable
        NavigableSet<Key> sorted;
    }

    /** A deleted range hides only lower layers. Rows of this layer that lie within it were written later. */
    private record Range(Effect effect, Key to) {
        boolean holds(Key key) {
            return !key.isBefore(effect.key()) && key.isBefore(to);
        }
    }

    private final @Nullable Table[] tables = new Table[Key.TABLES];
    private final List<Range> ranges = new ArrayList<>();
    private long heapBytes;
    // These count effects, and may wrap. A row is stamped with the count at which it was added.
    private int added;
    private int retired;

    long heapBytes() {
        return heapBytes;
    }

    /** The kind of the effect on this very key. */
    Effect.@Nullable Kind kind(Key key) {
        Table table = tables[key.table()];
        return table == null ? null : table.rows.kind(key);
    }

    /** The effect that decides this key, which may be a deleted range, or null if a lower layer decides it. */
    @Nullable
    Effect find(Key key) {
        Table table = tables[key.table()];
        Effect row = table == null ? null : table.rows.get(key);
        if (row != null) {
            return row;
        }
        Range range = rangeHolding(key);
        return range == null ? null : range.effect;
    }

    static @Nullable ByteString valueAfter(Effect effect) {
        return switch (effect.kind()) {
            case INSERT, PUT -> effect.value();
            case DELETE, DELETE_RANGE -> null;
        };
    }

    void add(Effect effect) {
        added++;
        Table table = tables[effect.key().table()];
        if (table == null) {
            table = new Table();
            tables[effect.key().table()] = table;
        }
        if (effect.kind() == Effect.Kind.DELETE_RANGE) {
            Range range = new Range(effect, Key.of(effect.value()));
            table.rows.keys().stream().filter(range::holds).forEach(this::remove);
            ranges.add(range);
            return;
        }
        heapBytes -= table.rows.heapBytes();
        if (table.rows.put(effect, added) && table.sorted != null) {
            table.sorted.add(effect.key());
        }
        heapBytes += table.rows.heapBytes();
    }

    void remove(Key key) {
        Table table = Objects.requireNonNull(tables[key.table()]);
        heapBytes -= table.rows.heapBytes();
        table.rows.remove(key);
        heapBytes += table.rows.heapBytes();
        if (table.rows.isEmpty()) {
            table.sorted = null;
        } else if (table.sorted != null) {
            table.sorted.remove(key);
        }
    }

    /** Drops the oldest effect that was added, unless a later one has replaced it. */
    void retire(Effect oldest) {
        retired++;
        if (oldest.kind() == Effect.Kind.DELETE_RANGE) {
            ranges.removeFirst();
        } else if (Objects.requireNonNull(tables[oldest.key().table()]).rows.hasStamp(oldest.key(), retired)) {
            remove(oldest.key());
        }
    }

    /** What makes the layer below look like this one: ranges first, then rows in order. May run off the loop. */
    List<Effect> effects() {
        List<Effect> effects = new ArrayList<>();
        for (Table table : tables) {
            if (table != null) {
                effects.addAll(table.rows.effects());
            }
        }
        effects.sort(Comparator.comparing(Effect::key));
        effects.addAll(0, ranges.stream().map(Range::effect).toList());
        return effects;
    }

    /** Walks one table of this layer and of those below it, as one. */
    Cursor over(Cursor below, int tableNumber, Key to) {
        Table table = tables[tableNumber];
        if (table == null || (table.rows.isEmpty() && ranges.isEmpty())) {
            return below;
        }
        if (table.sorted == null) {
            table.sorted = new TreeSet<>(table.rows.keys());
        }
        return new Merged(table.rows, table.sorted, below, to);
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
        private final NavigableSet<Key> sorted;
        private final Cursor below;
        private final Key to;
        private Iterator<Key> ownKeys = Collections.emptyIterator();
        private @Nullable Key ownKey;
        private @Nullable Key belowKey;
        /** The current row, unless that comes from below. */
        private @Nullable Effect current;

        Merged(RowMap rows, NavigableSet<Key> sorted, Cursor below, Key to) {
            this.rows = rows;
            this.sorted = sorted;
            this.below = below;
            this.to = to;
        }

        @Override
        public @Nullable Key seek(Key from) {
            if (!from.isBefore(to)) {
                return null;
            }
            ownKeys = sorted.subSet(from, to).iterator();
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
            if (current == null || Objects.equals(current.key(), belowKey)) {
                belowKey = below.next();
            }
            if (current != null) {
                ownKey = ownKeys.hasNext() ? ownKeys.next() : null;
            }
        }

        private @Nullable Key settle() {
            while (true) {
                Range range = belowKey == null ? null : rangeHolding(belowKey);
                if (range != null) {
                    belowKey = below.seek(range.to);
                } else if (ownKey == null || (belowKey != null && belowKey.isBefore(ownKey))) {
                    current = null;
                    return belowKey;
                } else {
                    current = Objects.requireNonNull(rows.get(ownKey));
                    if (current.kind() != Effect.Kind.DELETE) {
                        return ownKey;
                    }
                    step();
                }
            }
        }

        @Override
        public ByteString value() {
            return current == null ? below.value() : current.value();
        }

        @Override
        public void close() {
            below.close();
        }
    }
}
