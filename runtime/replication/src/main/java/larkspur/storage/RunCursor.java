package larkspur.storage;

import java.util.Objects;
import java.util.OptionalLong;
import larkspur.spi.SealedTable;
import org.jspecify.annotations.Nullable;

/** Walks a sealed run's rows. It opens no file, and reads no block, that has none in the wanted span of time. */
final class RunCursor implements RowCursor {
    private final SealedRun run;
    private final int age;
    private final Key to;
    private final SealedReads reads;
    private final BlockPool blocks;

    private int number;
    private OptionalLong prefixHash = OptionalLong.empty();
    private @Nullable FileCursor cursor;
    /** The prefixes of this file that have rows in the span, unless all of its rows are wanted. */
    private long @Nullable [] wanted;

    RunCursor(SealedRun run, int age, @Nullable Key to, SealedReads reads, BlockPool blocks) {
        this.run = run;
        this.age = age;
        // A file's index of minutes follows its rows.
        Key end = Key.startOf(run.table + 1);
        this.to = to == null || end.isBefore(to) ? end : to;
        this.reads = reads;
        this.blocks = blocks;
    }

    @Override
    public int age() {
        return age;
    }

    @Override
    public EffectReader row() {
        return current().row();
    }

    @Override
    public boolean seek(Key from, long head, OptionalLong hash) {
        prefixHash = run.listed ? hash : OptionalLong.empty();
        number = run.numberOf(from, head);
        return enter(from);
    }

    @Override
    public boolean next() {
        if (wanted == null ? current().next() : moveToWanted(null)) {
            return true;
        }
        return ++number < run.files.size() && enter(file().summary.firstKey());
    }

    /** Finds the first wanted row from this key on, in the current file or a later one. */
    private boolean enter(Key from) {
        for (; number < run.files.size() && file().summary.firstKey().isBefore(to); number++) {
            release();
            if (reads.span().reaches(file().summary.times())) {
                SortedFile opened = file().open(blocks.mayWait);
                cursor = new FileCursor(opened, age, to, blocks);
                wanted = reads.prefixesIn(run, file(), opened, blocks);
                if (wanted == null ? current().seek(from, from.head(), prefixHash) : moveToWanted(from)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Moves to the first row of the span from this key on, or else after the current row. */
    private boolean moveToWanted(@Nullable Key from) {
        long[] prefixes = Objects.requireNonNull(wanted);
        try {
            boolean more = from == null ? current().next() : seekPrefix(prefixes, from);
            while (more && !isInSpan()) {
                long prefix = MinuteIndex.prefixOf(row());
                int place = MinuteIndex.placeOf(prefixes, prefix);
                boolean isWanted = place < prefixes.length && prefixes[place] == prefix;
                more = isWanted ? current().next() : seekPrefix(prefixes, row().toKey());
            }
            return more;
        } catch (NotCached _) {
            // The rows of a minute lie in many blocks, and the read starts again after each miss.
            SealedFile file = file();
            int table = run.table;
            Key bound = to;
            throw new NotCached(() -> file.fetch(opened -> fetch(opened, table, prefixes, bound)));
        }
    }

    private boolean seekPrefix(long[] prefixes, Key from) {
        int place = MinuteIndex.placeOf(prefixes, MinuteIndex.prefixIn(from.head()));
        if (place == prefixes.length) {
            return false;
        }
        Key start = MinuteIndex.keyOf(run.table, prefixes[place]);
        Key next = start.isBefore(from) ? from : start;
        return current().seek(next, next.head(), OptionalLong.empty());
    }

    /** Reads all that a walk through these prefixes would: their rows, and the row after each. */
    private static void fetch(SortedFile file, int table, long[] prefixes, Key to) {
        FileCursor ahead = new FileCursor(file, 0, to, new BlockPool());
        for (long prefix : prefixes) {
            Key start = MinuteIndex.keyOf(table, prefix);
            boolean more = start.isBefore(to) && ahead.seek(start, start.head(), OptionalLong.empty());
            while (more && MinuteIndex.prefixOf(ahead.row()) == prefix) {
                more = ahead.next();
            }
        }
    }

    /** A row of another time is left out, since a newer run that has been skipped may have replaced it. */
    private boolean isInSpan() {
        SealedTable.Listed rules = Objects.requireNonNull(reads.listing(run.table));
        long latest = rules.millisOf(row().keyInTable());
        Span span = reads.span();
        return span.holds(latest)
                || (latest > span.lastMillis()
                        && span.holds(
                                rules.examine(row().keyInTable(), row().value()).earliestMillis()));
    }

    private SealedFile file() {
        return run.files.get(number);
    }

    private FileCursor current() {
        return Objects.requireNonNull(cursor);
    }

    @Override
    public void release() {
        if (cursor != null) {
            cursor.release();
        }
    }
}
