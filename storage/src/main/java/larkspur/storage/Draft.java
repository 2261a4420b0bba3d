package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A leader's view: its own uncommitted writes over the committed rows. Dropping it undoes those writes. */
public final class Draft {
    private final Rows rows;
    private final Layer uncommitted = new Layer();
    private final Gaps gaps = new Gaps();
    private final Queue<List<Effect>> sealed = new ArrayDeque<>();
    private List<Effect> open = new ArrayList<>();
    private long uncommittedBytes;

    public Draft(Rows rows) {
        this.rows = rows;
    }

    public @Nullable ByteString get(Key key) {
        Effect effect = uncommitted.find(key);
        return effect == null ? rows.get(key) : Layer.valueAfter(effect);
    }

    public void scan(Key from, Key to, BiPredicate<ByteString, ByteString> visitor) {
        requireOneTable(from, to);
        Key start = gaps.skip(from);
        if (!start.isBefore(to)) {
            return;
        }
        try (Cursor cursor = uncommitted.over(rows.cursor(from.table(), to), from.table(), to)) {
            Key key = cursor.seek(start);
            gaps.foundEmpty(from, key == null ? to : key);
            while (key != null && visitor.test(key.toByteString(), cursor.value())) {
                key = cursor.next();
            }
        }
    }

    public void write(Effect effect) {
        switch (effect.kind()) {
            case INSERT, PUT -> gaps.written(effect.key());
            case DELETE -> gaps.deleted(effect.key());
            case DELETE_RANGE -> {
                Key to = Key.of(effect.value());
                requireOneTable(effect.key(), to);
                if (!effect.key().isBefore(to)) {
                    return;
                }
            }
        }
        uncommitted.add(effect);
        open.add(effect);
        uncommittedBytes += effect.sizeBytes();
    }

    /** The next table's bare byte is allowed as an end, since nothing else bounds a whole table. */
    private static void requireOneTable(Key from, Key to) {
        int lastTable = to.bytes().length == 1 ? to.table() - 1 : to.table();
        if (lastTable > from.table()) {
            throw new IllegalArgumentException(
                    "A range must lie in one table, not run from " + from.table() + " to " + to.table());
        }
    }

    public long uncommittedBytes() {
        return uncommittedBytes;
    }

    /** Makes an entry of the writes since the last one, or returns null if there are none. */
    public @Nullable ByteString seal() {
        if (open.isEmpty()) {
            return null;
        }
        List<Effect> effects = open;
        open = new ArrayList<>(effects.size());
        sealed.add(effects);
        return Effects.encode(effects);
    }

    /** Moves the oldest sealed entry into the committed rows. */
    public void commit(Position entry) {
        List<Effect> effects = sealed.remove();
        rows.apply(effects, entry);
        for (Effect effect : effects) {
            uncommitted.retire(effect);
            uncommittedBytes -= effect.sizeBytes();
        }
    }
}
