package larkspur.storage;

import java.util.List;
import java.util.function.ToLongFunction;

/** Says when a store's files are merged. Keys are random and few rows are written twice, so most merges free nothing. */
final class MergePolicy {
    /**
     * A row is written again each time that its file grows this many times. Fewer make merges dearer, and more make reads dearer.
     * See journal/finished-orders.md.
     */
    private static final int GROWTH = 12;

    /** Smaller files count as this large, since merging them costs little. */
    private static final long LEAST_BYTES = 1 << 20;

    /** A merge of the whole store then rewrites at most this many rows, or bytes, for each one that is dead. */
    private static final int FOR_A_DEAD_ONE = 5;

    /** Orders are refused until there is room, so a far dearer merge is worth it. */
    private static final int FOR_A_DEAD_BYTE_WHEN_SHORT = 32;

    /** However large the stores are, their dead bytes together must not use up the reserve before any merge is due. */
    private static final long ENOUGH_BYTES_WHEN_SHORT = 16 << 20;

    private static final int FEWEST_DEAD_ROWS = 256;
    private static final int FEWEST_DEAD_BYTES = 256 << 10;

    private MergePolicy() {}

    /**
     * How many of all a store's files to merge now, from the newest, which is mostly none. The result must fit in the room.
     *
     * @param liveBytes what a merge of all of them would write
     */
    static int due(List<SortedFile> files, SealedRuns sealed, long liveBytes, long roomBytes, boolean shortOfDisk) {
        return isWasteful(files, sealed, shortOfDisk) && liveBytes < roomBytes
                ? files.size()
                : dueBySize(files, roomBytes);
    }

    /** Whether enough of a store is dead to merge all of it. */
    static boolean isWasteful(List<SortedFile> files, SealedRuns sealed, boolean shortOfDisk) {
        long rows = sum(files, file -> file.rows);
        long overSealed = shortOfDisk ? 0 : sum(files, file -> rowsOverSealed(file, sealed));
        long deadRows = sum(files, file -> file.replacingRows + file.hiddenRows) - overSealed;
        long bytes = sum(files, file -> file.sizeBytes);
        long deadBytes = sum(files, file -> file.deadBytes);
        // Dead rows slow scans down, and dead bytes fill the disk. Only a merge that reaches the oldest file drops
        // them.
        long enoughBytes = shortOfDisk
                ? Math.min(ENOUGH_BYTES_WHEN_SHORT, bytes / FOR_A_DEAD_BYTE_WHEN_SHORT)
                : bytes / FOR_A_DEAD_ONE;
        return deadRows >= Math.max(FEWEST_DEAD_ROWS, rows / FOR_A_DEAD_ONE)
                || overSealed >= Math.max(FEWEST_DEAD_ROWS, (rows + sealed.rows) / FOR_A_DEAD_ONE)
                || deadBytes >= Math.max(FEWEST_DEAD_BYTES, enoughBytes);
    }

    /**
     * The least number of a file's deletes and overwrites that are in tables with sealed runs. They can wait for the next cut, since a
     * merge that came sooner would rewrite all of the replica's own files to free a small part of the sealed ones.
     */
    private static long rowsOverSealed(SortedFile file, SealedRuns sealed) {
        long others = 0;
        for (Section section : file.sections) {
            others += sealed.of(section.table).isEmpty() ? section.place.rows() : 0;
        }
        return Math.max(0, file.replacingRows - others);
    }

    /** Dead bytes are estimated, so this may even be negative. */
    static long estimateLiveBytes(List<SortedFile> files) {
        return sum(files, file -> file.sizeBytes - file.deadBytes);
    }

    /** The same for any run of files, only to have fewer of them. */
    static int dueBySize(List<SortedFile> files, long mostBytes) {
        long inputBytes = 0;
        long newerBytes = 0;
        int count = 0;
        for (int age = 0; age < files.size(); age++) {
            inputBytes += files.get(age).sizeBytes;
            long bytes = Math.max(LEAST_BYTES, files.get(age).sizeBytes);
            if (newerBytes >= (GROWTH - 1) * bytes && inputBytes <= mostBytes) {
                count = age + 1;
            }
            newerBytes += bytes;
        }
        return count;
    }

    static long sum(List<SortedFile> files, ToLongFunction<SortedFile> measure) {
        return files.stream().mapToLong(measure).sum();
    }
}
