package larkspur.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Has Linux put memory behind the whole heap. On a virtual machine a page's first use is slow, so the first collections of a sale
 * would take five times as long. The JVM's own option for this would delay every start, also one that shoppers are waiting for.
 */
final class HeapPages {
    private static final Path MAPPINGS = Path.of("/proc/self/maps");

    /** It changes no byte, so it is safe beside the collector. */
    private static final int MADV_POPULATE_WRITE = 23;

    private static final long STEP_BYTES = 8 << 20;

    @SuppressWarnings("restricted")
    private static final MethodHandle MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    record Mapping(long start, long end) {
        void populate(BooleanSupplier mayGoOn) {
            for (long address = start; address < end && mayGoOn.getAsBoolean(); address += STEP_BYTES) {
                try {
                    int _ = (int)
                            MADVISE.invokeExact(address, Math.min(STEP_BYTES, end - address), MADV_POPULATE_WRITE);
                } catch (Throwable e) {
                    throw new AssertionError("madvise throws nothing", e);
                }
            }
        }
    }

    private HeapPages() {}

    static void populate(BooleanSupplier mayGoOn) {
        try {
            heapIn(
                            Files.readAllLines(MAPPINGS, ISO_8859_1),
                            Runtime.getRuntime().totalMemory())
                    .ifPresent(heap -> heap.populate(mayGoOn));
        } catch (IOException _) {
            // Other systems have no such file.
        }
    }

    /** The JVM does not tell the heap's address, but no other writable mapping has exactly its size. */
    static Optional<Mapping> heapIn(List<String> mappings, long heapBytes) {
        return mappings.stream()
                .filter(line -> line.contains(" rw-p "))
                .map(line -> line.split("[- ]", 3))
                .map(range -> new Mapping(Long.parseUnsignedLong(range[0], 16), Long.parseUnsignedLong(range[1], 16)))
                .filter(mapping -> mapping.end - mapping.start == heapBytes)
                .findFirst();
    }
}
