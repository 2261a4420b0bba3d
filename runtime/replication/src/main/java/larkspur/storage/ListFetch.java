package larkspur.storage;

import java.util.List;
import java.util.OptionalLong;

/**
 * Brings a page of one list into the caches, from one sealed run and the older ones. A read starts again after each miss, so fetching
 * one block at a time would cost the loop a part of the page for every run.
 */
final class ListFetch implements Runnable {
    /** A usual page, and the row that shows whether there is another. */
    private static final int PAGE_ROWS = 21;

    private final List<SealedRun> runs;
    private final Key from;
    private final Key to;
    private int rowsLeft;

    /** Takes bounds that share a prefix, and how many rows the read has had so far. */
    ListFetch(List<SealedRun> runs, Key from, Key to, int rowsRead) {
        this.runs = runs;
        this.from = from;
        this.to = to;
        this.rowsLeft = PAGE_ROWS - rowsRead % PAGE_ROWS;
    }

    @Override
    public void run() {
        BlockPool blocks = new BlockPool();
        for (SealedRun run : runs) {
            for (int number = run.numberOf(from, from.head()); rowsLeft > 0 && startsInRange(run, number); number++) {
                run.files.get(number).fetch(file -> read(new FileCursor(file, 0, to, blocks)));
            }
        }
    }

    private boolean startsInRange(SealedRun run, int number) {
        return number < run.files.size()
                && run.files.get(number).summary.firstKey().isBefore(to);
    }

    private void read(FileCursor rows) {
        boolean more = rows.seek(from, from.head(), OptionalLong.of(BloomFilter.prefixHash(from)));
        while (more && --rowsLeft > 0) {
            more = rows.next();
        }
        rows.release();
    }
}
