package larkspur.storage;

import java.util.List;

/** Says when a store's files are merged. Keys are random and few rows are written twice, so most merges free nothing. */
final class MergePolicy {
    /**
     * A row is written again each time that its file grows this many times. Fewer make merges dearer, and more make reads dearer.
     * See journal/finished-orders.md.
     */
    private static final int GROWTH = 12;

    /** Smaller files count as this large, since merging them costs little. */
    private static final long LEAST_BYTES = 1 << 20;

    /** A merge of the whole store then rewrites at most this many rows for each one that is dead. */
    private static final int ROWS_FOR_A_DEAD_ONE = 5;

    private static final int FEWEST_DEAD_ROWS = 256;

    private MergePolicy() {}

    /** How many of the newest files to merge now, which is mostly none. The list is newest first. */
    static int due(List<SortedFile> files) {
        long rows = 0;
        long deadRows = 0;
        long newerBytes = 0;
        int count = 0;
        for (int age = 0; age < files.size(); age++) {
            SortedFile file = files.get(age);
            long bytes = Math.max(LEAST_BYTES, file.sizeBytes);
            if (newerBytes >= (GROWTH - 1) * bytes) {
                count = age + 1;
            }
            newerBytes += bytes;
            rows += file.rows;
            deadRows += file.replacingRows + file.hiddenRows;
        }
        // Only a merge that reaches the oldest file can drop the deletes.
        return deadRows >= Math.max(FEWEST_DEAD_ROWS, rows / ROWS_FOR_A_DEAD_ONE) ? files.size() : count;
    }
}
