package larkspur.storage;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Walks sorted files as one. For each key it gives the newest row or delete, unless a newer file's deleted range hides that. */
final class MergedFiles implements AutoCloseable {
    private final List<SortedFile> files;
    private final @Nullable Key to;
    private final OptionalLong prefixHash;
    private final BlockPool blocks;
    private final boolean hasRanges;

    /** The first {@code live} have a row, and are newest first. */
    private final FileCursor[] cursors;
    /** Of those rows' keys. Nearly every comparison ends here, so that a plain search for the least beats a heap. */
    private final long[] heads;

    private int live;
    private int current;

    /** The files are newest first. Without {@code to}, it walks all their tables. */
    MergedFiles(List<SortedFile> files, Key from, @Nullable Key to, BlockPool blocks) {
        this.files = files;
        this.to = to;
        this.blocks = blocks;
        this.prefixHash = to != null && from.sharesPrefix(to)
                ? OptionalLong.of(BloomFilter.prefixHash(from))
                : OptionalLong.empty();
        this.cursors = new FileCursor[files.size()];
        this.heads = new long[files.size()];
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
        return settle();
    }

    boolean next() {
        moved(current, cursors[current].next());
        return settle();
    }

    private boolean settle() {
        while (live > 0) {
            findLeast();
            Key end = hasRanges ? endOfHidingRange() : null;
            if (end == null) {
                return true;
            }
            boolean inBounds = to == null || end.isBefore(to);
            moved(current, inBounds && cursors[current].seek(end, end.head(), prefixHash));
        }
        return false;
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
        for (int age = 0; age < cursors[current].age && end == null; age++) {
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
