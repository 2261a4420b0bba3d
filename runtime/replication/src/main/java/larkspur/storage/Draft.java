package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view: the committed rows with its own uncommitted writes. Those go straight into the rows, so that each is
 * stored once, and committing an entry only gives up the means to take it back. Rows have one draft at a time.
 */
public final class Draft {
    private static final class Entry {
        final Undo undo;
        ByteString effects = ByteString.EMPTY;
        long writtenBytes;
        long recentBytesBefore;

        Entry(Undo undo) {
            this.undo = undo;
        }
    }

    private final Rows rows;
    private final Gaps gaps = new Gaps();
    private final Deque<Entry> sealed = new ArrayDeque<>();
    private final EffectBuffer openEffects = new EffectBuffer();
    private final KeyView.Probe probe = new KeyView.Probe();
    private Entry open = new Entry(new Undo());
    private @Nullable Undo spare;
    private long uncommittedBytes;
    private Span span = Span.ALL;

    public Draft(Rows rows) {
        this.rows = rows;
        rows.attach(this);
        open.recentBytesBefore = rows.draftedBytes();
    }

    public @Nullable ByteString get(ByteString key) {
        return rows.get(probe.at(key));
    }

    public void scan(Key from, Key to, BiPredicate<ByteString, ByteString> visitor) {
        requireOneTable(from, to);
        Key start = gaps.skip(from);
        if (!start.isBefore(to)) {
            return;
        }
        try (Cursor cursor = rows.cursor(start, to)) {
            Key key = cursor.seek(start);
            if (span.equals(Span.ALL)) {
                gaps.scanned(from, to, key);
            }
            while (key != null && visitor.test(key.toByteString(), cursor.value())) {
                key = cursor.next();
            }
        }
    }

    /** Runs reads that may leave out the sealed rows of other times. */
    public <T> T readingWithin(Span times, Supplier<T> reads) {
        Span outer = span;
        limitReads(times);
        try {
            return reads.get();
        } finally {
            limitReads(outer);
        }
    }

    private void limitReads(Span times) {
        span = times;
        rows.database().limitReads(times);
    }

    /** Takes the parts of an {@link Effect}, and keeps no reference to them. */
    public void write(Effect.Kind kind, ByteString key, ByteString value) {
        int table = Key.tableOf(key);
        switch (kind) {
            case INSERT, PUT -> gaps.written(table, key);
            case DELETE -> gaps.deleted(table);
            case DELETE_RANGE -> {
                Key from = Key.of(key);
                Key to = Key.of(value);
                requireOneTable(from, to);
                if (!from.isBefore(to)) {
                    return;
                }
            }
        }
        int before = openEffects.sizeBytes();
        openEffects.add(kind, key, value);
        rows.store(openEffects.readAfter(before), open.undo);
        open.writtenBytes += key.size() + value.size();
        uncommittedBytes += key.size() + value.size();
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
        if (openEffects.sizeBytes() == 0) {
            return null;
        }
        ByteString effects = openEffects.toEntry();
        openEffects.clear();
        open.effects = effects;
        sealed.add(open);
        open = new Entry(spare == null ? new Undo() : spare);
        spare = null;
        open.recentBytesBefore = rows.draftedBytes();
        return effects;
    }

    /** Makes the oldest sealed entry part of the committed rows. */
    public void commit(Position position) {
        Entry entry = sealed.remove();
        entry.undo.commit();
        spare = entry.undo;
        uncommittedBytes -= entry.writtenBytes;
        rows.reach(position, entry.effects);
    }

    /** Takes back every uncommitted write. The draft must not be used again. */
    public void discard() {
        revert();
        sealed.clear();
        rows.detach(this);
    }

    /** What the recent rows would take without the uncommitted writes. */
    long committedRecentBytes() {
        return (sealed.isEmpty() ? open : sealed.getFirst()).recentBytesBefore;
    }

    /** Lets the action see and change the committed rows alone, and then makes the uncommitted writes again on top. */
    void beneath(Runnable action) {
        revert();
        gaps.forgetUnused();
        action.run();
        for (Entry entry : sealed) {
            redo(entry, new EffectBuffer().load(entry.effects));
        }
        redo(open, openEffects.readAfter(0));
    }

    private void revert() {
        open.undo.revert();
        sealed.reversed().forEach(entry -> entry.undo.revert());
    }

    private void redo(Entry entry, EffectReader effects) {
        entry.recentBytesBefore = rows.draftedBytes();
        rows.store(effects, entry.undo);
    }
}
