package larkspur.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.spi.SealedTable;
import org.jspecify.annotations.Nullable;

/** What one thread's reads may skip of the sealed runs, by their rows' times. */
final class SealedReads {
    @SuppressWarnings("ArrayRecordComponent")
    private record Prefixes(SealedFile file, long[] inOrder) {}

    private final Map<Integer, SealedTable> tables;
    /** A search goes through a file in many short steps. Each run's last file is kept. */
    private final Map<SealedRun, Prefixes> lastRead = new HashMap<>();

    private @Nullable Span lastSearched;
    private Span span = Span.ALL;

    SealedReads(Sealing sealing) {
        this.tables = sealing.tables();
    }

    Span span() {
        return span;
    }

    void limitTo(Span next) {
        span = next;
    }

    SealedTable.@Nullable Listed listing(int table) {
        return tables.get(table) instanceof SealedTable.Listed listed ? listed : null;
    }

    /** The times that a row with this key may have. */
    Span spanOf(Key key) {
        SealedTable.Listed rules = listing(key.table());
        if (rules == null) {
            return span;
        }
        long millis = rules.millisOf(key.inTable());
        return new Span(millis, millis);
    }

    /** Returns whether one of these runs, which are newest first, has a row under the key. If so, the block is at the newest. */
    boolean find(List<SealedRun> runs, Key key, Block block, boolean mayWait) {
        if (runs.isEmpty()) {
            return false;
        }
        long head = key.head();
        Span times = spanOf(key);
        for (SealedRun run : runs) {
            SealedFile file = run.fileOf(key, head, times);
            if (file != null && file.open(mayWait).find(key, head, run.hashOf(key), block)) {
                return true;
            }
        }
        return false;
    }

    /** No row of the range, with this time or an earlier one, lies before the result. */
    Key firstKey(Key from, @Nullable Key to, long latestMillis) {
        SealedTable.Listed rules = listing(from.table());
        return rules == null || to == null || !from.sharesPrefix(to)
                ? from
                : Key.in(from.table(), rules.firstKey(from.inTable(), to.inTable(), latestMillis));
    }

    /** The file's prefixes that have rows in the span, or null if all its rows are to be read. */
    long @Nullable [] prefixesIn(SealedRun run, SealedFile file, SortedFile opened, BlockPool blocks) {
        if (span.holds(file.summary.times()) || !run.listed || listing(run.table) == null) {
            return null;
        }
        if (!span.equals(lastSearched)) {
            lastRead.clear();
            lastSearched = span;
        }
        Prefixes known = lastRead.get(run);
        if (known == null || !known.file.equals(file)) {
            known = new Prefixes(file, MinuteIndex.read(opened, span, blocks));
            lastRead.put(run, known);
        }
        return known.inOrder;
    }
}
