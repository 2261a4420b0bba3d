package larkspur.storage;

import java.util.List;
import java.util.OptionalLong;

/**
 * Brings a page of one list into the caches, from one sealed run and the older ones. A read starts again after each miss, so fetching
 * one block at a time would cost the loop a part of the page for every run. It asks the disk for the blocks of several runs before it
 * reads the first, and so sleeps about once, and not for each. See journal/reads-together.md.
 */
final class ListFetch implements Runnable {
    /** A usual page, and the row that shows whether there is another. */
    private static final int PAGE_ROWS = 21;

    private final List<SealedRun> runs;
    private final Key from;
    private final Key to;
    private final long prefixHash;
    private int rowsLeft;

    /** Of those, about how many are in blocks that the disk has not been asked for. */
    private int rowsToAskFor;

    /** Takes bounds that share a prefix, and how many rows the read has had so far. */
    ListFetch(List<SealedRun> runs, Key from, Key to, int rowsRead) {
        this.runs = runs;
        this.from = from;
        this.to = to;
        this.prefixHash = BloomFilter.prefixHash(from);
        this.rowsLeft = PAGE_ROWS - rowsRead % PAGE_ROWS;
    }

    @Override
    public void run() {
        BlockPool blocks = new BlockPool();
        int asked = 0;
        for (int next = 0; next < runs.size() && rowsLeft > 0; next++) {
            if (next == asked) {
                for (rowsToAskFor = rowsLeft; asked < runs.size() && rowsToAskFor > 0; asked++) {
                    askFor(runs.get(asked));
                }
            }
            SealedRun run = runs.get(next);
            for (int number = run.numberOf(from, from.head()); rowsLeft > 0 && startsInRange(run, number); number++) {
                run.files.get(number).fetch(file -> read(new FileCursor(file, 0, to, blocks)));
            }
        }
    }

    private void askFor(SealedRun run) {
        int number = run.numberOf(from, from.head());
        if (!startsInRange(run, number)) {
            return;
        }
        SealedFile sealed = run.files.get(number);
        if (sealed.isOpen()) {
            sealed.fetch(file -> rowsToAskFor -= file.prefetchList(from, to, prefixHash, rowsToAskFor));
        } else {
            // Opening it reads its whole index, which is too much for a guess.
            rowsToAskFor = 0;
        }
    }

    private boolean startsInRange(SealedRun run, int number) {
        return number < run.files.size()
                && run.files.get(number).summary.firstKey().isBefore(to);
    }

    private void read(FileCursor rows) {
        boolean more = rows.seek(from, from.head(), OptionalLong.of(prefixHash));
        while (more && --rowsLeft > 0) {
            more = rows.next();
        }
        rows.release();
    }
}
