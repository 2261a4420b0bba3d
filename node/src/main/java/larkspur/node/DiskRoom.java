package larkspur.node;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import larkspur.replication.Limits;

/** How much room the data folder has left: on its disk, and under its stated limit if it has one. */
final class DiskRoom {
    /** For open orders, the log and compaction. A small disk keeps a quarter. */
    private static final long RESERVE_BYTES = 1L << 30;

    /** With this much free, even a disk that is more than half full is not filling. */
    private static final long AMPLE_BYTES = 32L << 30;

    private static final int LOGS_IN_A_LIMIT = 8;
    private static final int FEWEST_SEGMENTS = 8;
    private static final int MIB = 1 << 20;

    private static final int SAMPLES_UNTIL_STILL = 10;

    private final File folder;
    private final long limitBytes;
    private final long totalBytes;
    private volatile long underLimitBytes = Long.MAX_VALUE;

    private long lastLogBytes;
    private long samplesSinceLogGrew;

    DiskRoom(Path folder, OptionalLong stated) {
        this.limitBytes = stated.orElse(Long.MAX_VALUE);
        this.folder = folder.toFile();
        this.totalBytes = Math.min(this.folder.getTotalSpace(), limitBytes);
        stated.ifPresent(limit -> {
            ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
                    Thread.ofPlatform().name("disk-room").daemon().factory());
            var _ = thread.scheduleWithFixedDelay(
                    () -> underLimitBytes = limit - usedBytes(folder), 0, 500, TimeUnit.MILLISECONDS);
        });
    }

    boolean isShort() {
        return freeBytes() < Math.min(RESERVE_BYTES, totalBytes / 4);
    }

    boolean isFilling() {
        return !canSpare(0);
    }

    /** Whether the disk would not be filling with this much more on it. */
    boolean canSpare(long bytes) {
        return freeBytes() - bytes >= Math.min(AMPLE_BYTES, totalBytes / 2);
    }

    /** A small stated limit gets a smaller log. */
    Limits limits() {
        Limits full = Limits.PRODUCTION;
        long logBytes = limitBytes / LOGS_IN_A_LIMIT;
        int segmentBytes = (int) Math.min(full.segmentBytes(), logBytes / FEWEST_SEGMENTS / MIB * MIB);
        return new Limits(
                segmentBytes,
                (int) Math.min(full.keptSegments(), logBytes / segmentBytes),
                full.recentRowsBytes(),
                full.checkpointAge(),
                full.chunkBytes(),
                full.snapshotBytesPerSecond());
    }

    private long freeBytes() {
        return Math.min(folder.getUsableSpace(), underLimitBytes);
    }

    /**
     * A log that has swollen shrinks only as it is written to. Once it has stopped growing its excess counts as room, or the orders
     * that would shrink it would be refused.
     */
    private long usedBytes(Path folder) {
        long logBytes = sizeOf(folder.resolve("log"));
        samplesSinceLogGrew = logBytes > lastLogBytes ? 0 : samplesSinceLogGrew + 1;
        lastLogBytes = logBytes;
        long excess = Math.max(0, logBytes - limitBytes / LOGS_IN_A_LIMIT);
        return sizeOf(folder) - (samplesSinceLogGrew < SAMPLES_UNTIL_STILL ? 0 : excess);
    }

    /** A snapshot's hard links count once, and files come and go meanwhile. */
    private static long sizeOf(Path folder) {
        Map<Object, Long> sizes = new HashMap<>();
        try {
            Files.walkFileTree(folder.resolve("."), new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    sizes.put(attributes.fileKey(), attributes.size());
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException gone) {
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult postVisitDirectory(Path directory, IOException gone) {
                    return FileVisitResult.CONTINUE;
                }
            });
        } catch (IOException e) {
            throw new AssertionError("the visitor passes over every failure", e);
        }
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }
}
