package larkspur.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** Has the system begin to read a file's pages. The JDK's {@link MemorySegment#load} does that too, but then waits for them. */
final class PageCache {
    /** The same on Linux, macOS and the BSDs. */
    private static final int MADV_WILLNEED = 3;

    private static final Optional<MethodHandle> MADVISE =
            find("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final int PAGE_BYTES = find("getpagesize", FunctionDescriptor.of(JAVA_INT))
            .map(PageCache::call)
            .orElse(1);

    private PageCache() {}

    /** Takes a mapping from the start of a file. It is only advice, so a refusal is ignored. */
    static void prefetch(MemorySegment mapping, long offset, int length) {
        if (MADVISE.isEmpty() || offset + length > mapping.byteSize()) {
            return;
        }
        long start = offset - offset % PAGE_BYTES;
        try {
            var _ = (int) MADVISE.get().invokeExact(mapping.asSlice(start), offset + length - start, MADV_WILLNEED);
        } catch (Throwable e) {
            throw new AssertionError("madvise throws nothing", e);
        }
    }

    @SuppressWarnings("restricted")
    private static Optional<MethodHandle> find(String name, FunctionDescriptor signature) {
        return Linker.nativeLinker()
                .defaultLookup()
                .find(name)
                .filter(_ -> ADDRESS.byteSize() == Long.BYTES)
                .map(call -> Linker.nativeLinker().downcallHandle(call, signature));
    }

    private static int call(MethodHandle getpagesize) {
        try {
            return (int) getpagesize.invokeExact();
        } catch (Throwable e) {
            throw new AssertionError("getpagesize throws nothing", e);
        }
    }
}
