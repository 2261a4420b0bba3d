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
    /** Each of the last inodes stands for so many bytes, so that they pass the same reserves as a disk's last gibibyte does. */
    private static final long BYTES_FOR_AN_INODE = 512 << 10;

    private static final long AMPLE_INODES = 2048;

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

    private FreeSpace() {}

    /** As {@link File#getUsableSpace}, but less if the disk is running out of inodes. */
    public static long usableBytes(File place) {
        long inodes = freeInodes(place);
        long bytes = place.getUsableSpace();
        return inodes >= 0 && inodes < AMPLE_INODES ? Math.min(bytes, inodes * BYTES_FOR_AN_INODE) : bytes;
    }

    /** Negative if that isn't known, or the file system sets no limit. */
    private static long freeInodes(File place) {
        if (STATVFS.isEmpty()) {
            return -1;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment counts = arena.allocate(JAVA_LONG, WORDS);
            boolean told = (int) STATVFS.get().invokeExact(arena.allocateFrom(place.getAbsolutePath()), counts) == 0;
            return told && counts.getAtIndex(JAVA_LONG, ALL_INODES) > 0
                    ? counts.getAtIndex(JAVA_LONG, FREE_INODES)
                    : -1;
        } catch (Throwable e) {
            throw new AssertionError("statvfs throws nothing", e);
        }
    }
}
