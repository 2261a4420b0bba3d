package larkspur.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** How much a disk can still take. Its free bytes are of no use without inodes for new files, and Java has no call that counts those. */
public final class FreeSpace {
    /** Inodes count once they stand for less than this, so that the last ones pass the same reserves as a disk's last gibibyte does. */
    private static final long AMPLE_BYTES = 1L << 30;

    /** Up to this size, a disk's reserves are fixed parts of it. */
    private static final long SMALL_DISK_BYTES = 4 * AMPLE_BYTES;

    private static final long LEAST_BYTES_FOR_AN_INODE = 512 << 10;

    /** The size of {@code struct statvfs} on 64-bit Linux in words, and the places of {@code f_files} and {@code f_favail} in it. */
    private static final int WORDS = 14;

    private static final int ALL_INODES = 5;
    private static final int FREE_INODES = 7;

    @SuppressWarnings("restricted")
    private static final Optional<MethodHandle> STATVFS = Linker.nativeLinker()
            .defaultLookup()
            .find("statvfs")
            .filter(_ -> "Linux".equals(System.getProperty("os.name")) && ADDRESS.byteSize() == Long.BYTES)
            .map(call -> Linker.nativeLinker().downcallHandle(call, FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS)));

    record Inodes(long all, long free) {
        /** A disk with few inodes keeps the same parts of them free as a small disk does of its bytes. */
        long limit(long freeBytes, long totalBytes) {
            long bytesForOne = Math.max(LEAST_BYTES_FOR_AN_INODE, Math.min(totalBytes, SMALL_DISK_BYTES) / all);
            return free < AMPLE_BYTES / bytesForOne ? Math.min(freeBytes, free * bytesForOne) : freeBytes;
        }

        private boolean mayBeFew() {
            return all > 0 && free >= 0 && free < AMPLE_BYTES / LEAST_BYTES_FOR_AN_INODE;
        }
    }

    private FreeSpace() {}

    /** As {@link File#getUsableSpace}, but less if the disk is running out of inodes. */
    public static long usableBytes(File place) {
        long bytes = place.getUsableSpace();
        return inodesAt(place)
                .filter(Inodes::mayBeFew)
                .map(inodes -> inodes.limit(bytes, place.getTotalSpace()))
                .orElse(bytes);
    }

    /** A file system that sets no limit states none in all, or more than a long holds. */
    private static Optional<Inodes> inodesAt(File place) {
        if (STATVFS.isEmpty()) {
            return Optional.empty();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment counts = arena.allocate(JAVA_LONG, WORDS);
            boolean told = (int) STATVFS.get().invokeExact(arena.allocateFrom(place.getAbsolutePath()), counts) == 0;
            return told
                    ? Optional.of(new Inodes(
                            counts.getAtIndex(JAVA_LONG, ALL_INODES), counts.getAtIndex(JAVA_LONG, FREE_INODES)))
                    : Optional.empty();
        } catch (Throwable e) {
            throw new AssertionError("statvfs throws nothing", e);
        }
    }
}
