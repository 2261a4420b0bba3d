package larkspur.storage;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Walks sorted files, and the sealed runs below them, as one. For each key it gives the newest row or delete, unless a newer file's deleted range hides that. */
final class MergedFiles implements AutoCloseable {
    static final SealedReads NO_SKIPPING = new SealedReads(Sealing.NONE);

    private final List<SortedFile> files;
    private final List<SealedRun> runs;
    private final SealedReads reads;
    private final @Nullable Key to;
    private final OptionalLong prefixHash;
    private final BlockPool blocks;
    private final boolean hasRanges;

    /** The first {@code live} have a row, and are newest first. */
    private final RowCursor[] cursors;
    /** Of those rows' keys. Nearly every comparison ends here, so that a plain search for the least beats a heap. */
    private final long[] heads;

    private int live;
    private int current;

    /** For each run, the latest time of its rows and of all older runs'. */
    private final long[] latestMillis;
    /** The runs from this one on have not been opened, since none of their rows comes before the bound. */
    private int nextRun;

    private Key boundOfNextRun;
    private Key sought;
    private int rowsRead;

    /** The files are newest first. Without {@code to}, it walks all their tables. */
    MergedFiles(List<SortedFile> files, Key from, @Nullable Key to, BlockPool blocks) {
        this(files, List.of(), NO_SKIPPING, from, to, blocks);
    }

    MergedFiles(
            List<SortedFile> files,
            List<SealedRun> runs,
            SealedReads reads,
            Key from,
            @Nullable Key to,
            BlockPool blocks) {
        this.files = files;
        this.runs = runs;
        this.reads = reads;
        this.sought = from;
        this.boundOfNextRun = from;
        this.latestMillis = new long[runs.size()];
        long latest = Long.MIN_VALUE;
        for (int run = runs.size() - 1; run >= 0; run--) {
            latest = Math.max(latest, runs.get(run).times.lastMillis());
            latestMillis[run] = latest;
        }
        this.to = to;
        this.blocks = blocks;
        this.prefixHash = to != null && from.sharesPrefix(to)
                ? OptionalLong.of(BloomFilter.prefixHash(from))
                : OptionalLong.empty();
        this.cursors = new RowCursor[files.size() + runs.size()];
        this.heads = new long[cursors.length];
        boolean found = false;
        for (SortedFile file : files) {
            found |= !file.ranges.isEmpty();
        }
        this.hasRanges = found;
    }

    /** The current row, after a move that returned true. */
    EffectReader row() {
        return cursors[current].row();
    }

    boolean seek(Key from) {
        close();
        long head = from.head();
        for (int age = 0; age < files.size(); age++) {
            FileCursor cursor = new FileCursor(files.get(age), age, to, blocks);
            cursors[live++] = cursor;
            moved(live - 1, cursor.seek(from, head, prefixHash));
        }
        sought = from;
        awaitRun(0);
        return settle();
    }

    boolean next() {
        rowsRead++;
        moved(current, cursors[current].next());
        return settle();
    }

    private boolean settle() {
        while (live > 0 || nextRun < runs.size()) {
            findLeast();
            if (nextRun < runs.size() && (live == 0 || row().compareTo(boundOfNextRun) >= 0)) {
                openNextRun();
                continue;
            }
            Key end = hasRanges ? endOfHidingRange() : null;
            if (end == null) {
                return true;
            }
            boolean inBounds = to == null || end.isBefore(to);
            moved(current, inBounds && cursors[current].seek(end, end.head(), prefixHash));
        }
        return false;
    }

    private void openNextRun() {
        RunCursor cursor = new RunCursor(runs.get(nextRun), files.size() + nextRun, to, reads, blocks);
        cursors[live++] = cursor;
        try {
            moved(live - 1, cursor.seek(sought, sought.head(), prefixHash));
        } catch (NotCached miss) {
            // Only a list has a bound of its own for each run.
            boolean isList = !boundOfNextRun.equals(sought) && reads.span().equals(Span.ALL);
            throw isList && to != null
                    ? new NotCached(new ListFetch(runs.subList(nextRun, runs.size()), sought, to, rowsRead))
                    : miss;
        }
        awaitRun(nextRun + 1);
    }

    private void awaitRun(int run) {
        nextRun = run;
        if (run < runs.size()) {
            boundOfNextRun = reads.firstKey(sought, to, latestMillis[run]);
        }
    }

    /** Also steps past the older versions of the rows that it meets. */
    private void findLeast() {
        current = 0;
        for (int other = 1; other < live; other++) {
            if (heads[other] < heads[current]) {
                current = other;
            } else if (heads[other] == heads[current]) {
                int order = cursors[other].row().compareTo(row());
                if (order < 0) {
                    current = other;
                } else if (order == 0) {
                    moved(other, cursors[other].next());
                    // That place now has a later row, or the next cursor's.
                    other--;
                }
            }
        }
    }

    private @Nullable Key endOfHidingRange() {
        Key key = row().toKey();
        Key end = null;
        for (int age = 0; age < Math.min(files.size(), cursors[current].age()) && end == null; age++) {
            end = files.get(age).ranges.endOf(key);
        }
        return end;
    }

    private void moved(int place, boolean hasRow) {
        if (hasRow) {
            EffectReader row = cursors[place].row();
            heads[place] = Key.head(row.bytes, row.keyAt, row.keyEnd);
        } else {
            cursors[place].release();
            if (place < --live) {
                System.arraycopy(cursors, place + 1, cursors, place, live - place);
                System.arraycopy(heads, place + 1, heads, place, live - place);
            }
        }
    }

    @Override
    public void close() {
        while (live > 0) {
            cursors[--live].release();
        }
    }
}
