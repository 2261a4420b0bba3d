package larkspur.node;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import larkspur.replication.Limits;
import larkspur.storage.FreeSpace;

/** How much room the data folder has left: on its disks, and under its stated limit if it has one. Any thread may ask. */
final class DiskRoom {
    /** For open orders and the log. A small disk keeps a quarter. */
    private static final long RESERVE_BYTES = 1L << 30;

    /** With this much free, even a disk that is more than half full is not filling. */
    private static final long AMPLE_BYTES = 32L << 30;

    /** More than others write between two looks at one disk. */
    private static final long SAME_ROOM_BYTES = 64 << 20;

    private static final int LOGS_IN_A_DISK = 8;
    private static final int FEWEST_SEGMENTS = 8;
    private static final int MIB = 1 << 20;
    private static final String STORES = "stores";
    private static final String LOG = "log";

    record Space(long totalBytes, long freeBytes) {
        boolean isShort() {
            return freeBytes < Math.min(RESERVE_BYTES, totalBytes / 4);
        }

        Space less(long bytes) {
            return new Space(totalBytes, freeBytes - bytes);
        }

        /**
         * Leaves out what others have taken or the file system keeps back, since the node can never have that. It stays four reserves large,
         * so that a disk which others fill is filling before it is short.
         */
        Space usableBeside(long ownBytes) {
            return new Space(Math.min(totalBytes, Math.max(ownBytes + freeBytes, 4 * RESERVE_BYTES)), freeBytes);
        }

        Space dividedBy(int parts) {
            return new Space(totalBytes / parts, freeBytes / parts);
        }

        boolean canSpare(long bytes) {
            return freeBytes - bytes >= Math.min(AMPLE_BYTES, totalBytes / 2);
        }
    }

    private final Path folder;
    private final long limitBytes;
    private final Function<Path, Space> disks;
    /** The folder's size when it was last measured. */
    private volatile long usedBytes;

    private volatile LongSupplier reservedForRows = () -> 0;

    DiskRoom(Path folder, OptionalLong stated) {
        this(folder, stated, MachineShare.nodes());
    }

    /** Each of the nodes on one disk counts on an equal part of what is free there, so that all together keep their reserves. */
    DiskRoom(Path folder, OptionalLong stated, int nodes) {
        this(
                folder,
                stated.stream().map(limit -> limit / nodes).findFirst(),
                path -> diskAt(path).dividedBy(nodes));
    }

    /** @param disks measures the disk that a path is on */
    DiskRoom(Path folder, OptionalLong stated, Function<Path, Space> disks) {
        this.disks = disks;
        this.limitBytes = stated.orElse(Long.MAX_VALUE);
        this.folder = folder.toAbsolutePath();
        measure();
        long pauseMillis = stated.isPresent() ? 500 : 10_000;
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("disk-room").daemon().factory());
        var _ = thread.scheduleWithFixedDelay(this::measure, pauseMillis, pauseMillis, TimeUnit.MILLISECONDS);
    }

    /** Looks now at how large the folder is. That reads every file's size, so it is left out while nothing depends on it. */
    synchronized void measure() {
        if (limitBytes != Long.MAX_VALUE || !isAmple(STORES) || !isAmple(LOG)) {
            usedBytes = sizeOf(folder);
        }
    }

    private boolean isAmple(String part) {
        return disks.apply(folder.resolve(part)).freeBytes - reservedForRows.getAsLong() >= 2 * AMPLE_BYTES;
    }

    /** From now on so many bytes, which merges and snapshots need, don't count as free. */
    void reserve(LongSupplier bytes) {
        reservedForRows = bytes;
    }

    boolean isShort() {
        return isShortWith(0);
    }

    /** Whether it would be short with this much more beside the rows. */
    boolean isShortWith(long bytes) {
        return isShort(STORES, reservedForRows.getAsLong() + bytes) || isShort(LOG, 0);
    }

    /** A stated limit does not lower the real disk's reserve, or orders would be accepted while their work stalls. */
    private boolean isShort(String part, long takenBytes) {
        Space disk = disks.apply(folder.resolve(part));
        return disk.less(takenBytes).isShort() || limited(disk).less(takenBytes).isShort();
    }

    /** Of the rows' disk and the log's, the one with the smaller share free. */
    Space fullest() {
        return Collections.min(
                List.of(ofRows(), ofLog()),
                Comparator.comparingDouble(each -> (double) each.freeBytes / each.totalBytes));
    }

    boolean isFilling() {
        return !ofRows().canSpare(0);
    }

    /** Whether the log's disk would not be filling with this much more on it. */
    boolean canSpare(long bytes) {
        return ofLog().canSpare(bytes);
    }

    /** A small disk or stated limit gets a smaller log. So does a small disk for the rows, since their margin follows the log's size. */
    Limits limits() {
        Limits full = Limits.PRODUCTION;
        long smallestBytes = Math.min(limitedAt(LOG).totalBytes, limitedAt(STORES).totalBytes);
        long logBytes = Math.max(FEWEST_SEGMENTS * MIB, smallestBytes / LOGS_IN_A_DISK);
        int segmentBytes = (int) Math.min(full.segmentBytes(), logBytes / FEWEST_SEGMENTS / MIB * MIB);
        return new Limits(
                segmentBytes,
                (int) Math.min(full.keptSegments(), logBytes / segmentBytes),
                full.recentRowsBytes(),
                full.checkpointAge(),
                full.chunkBytes(),
                full.snapshotBytesPerSecond(),
                isLogApart());
    }

    /** Two file systems may draw on one pool, and then have the same room. A stated limit is for both. */
    private boolean isLogApart() {
        long gapBytes = disks.apply(folder.resolve(LOG)).freeBytes - disks.apply(folder.resolve(STORES)).freeBytes;
        return limitBytes == Long.MAX_VALUE && Math.abs(gapBytes) > SAME_ROOM_BYTES;
    }

    private Space ofRows() {
        return limitedAt(STORES).usableBeside(usedBytes).less(reservedForRows.getAsLong());
    }

    private Space ofLog() {
        return limitedAt(LOG).usableBeside(usedBytes);
    }

    private Space limitedAt(String part) {
        return limited(disks.apply(folder.resolve(part)));
    }

    private Space limited(Space disk) {
        return new Space(Math.min(disk.totalBytes, limitBytes), Math.min(disk.freeBytes, limitBytes - usedBytes));
    }

    /** A folder that does not exist yet will be made on its parent's disk. */
    private static Space diskAt(Path path) {
        File place = path.toFile();
        while (!place.exists() && place.getParentFile() != null) {
            place = place.getParentFile();
        }
        return new Space(place.getTotalSpace(), FreeSpace.usableBytes(place));
    }

    /** A snapshot's hard links count once, and files come and go meanwhile. */
    private static long sizeOf(Path folder) {
        Map<Object, Long> sizes = new HashMap<>();
        try {
            Files.walkFileTree(
                    folder, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                        @Override
                        public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                            return directory.equals(MachineShare.otherNodesIn(folder))
                                    ? FileVisitResult.SKIP_SUBTREE
                                    : FileVisitResult.CONTINUE;
                        }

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
