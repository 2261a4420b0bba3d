package larkspur.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;

/**
 * Sets for how long Linux lets a thread run at a time. A thread that wakes takes the core at once only from one with a longer slice.
 * Kernels before 6.12 ignore it. See journal/a-busy-core.md.
 */
final class TimeSlices {
    /** A sync needs little CPU, and three nodes' commits wait for it. */
    static final Duration OF_SYNCS = Duration.ofNanos(100_000);

    static final Duration OF_THE_LOOP = Duration.ofNanos(300_000);

    /** The kernel's own, which is a few milliseconds. */
    static final Duration USUAL = Duration.ZERO;

    /** The number of {@code sched_setattr}, which older C libraries don't wrap. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

    /** The size of {@code struct sched_attr}, and the places of {@code sched_flags}, {@code sched_nice} and {@code sched_runtime} in it. */
    private static final int ATTRIBUTES_BYTES = 48;

    private static final int FLAGS_AT = 8;
    private static final int NICE_AT = 16;
    private static final int SLICE_AT = 24;
    private static final long SCHED_FLAG_KEEP_POLICY = 0x08;
    private static final int PRIO_PROCESS = 0;

    @SuppressWarnings("restricted")
    private static final MethodHandle SYSTEM_CALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    @SuppressWarnings("restricted")
    private static final MethodHandle GET_PRIORITY = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("getpriority"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    private TimeSlices() {}

    /** The thread keeps its policy and its priority. Call it only on Linux. */
    static void set(int thread, Duration slice) {
        Long call = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
        if (call == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_LONG, FLAGS_AT, SCHED_FLAG_KEEP_POLICY);
            attributes.set(JAVA_INT, NICE_AT, (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, thread));
            attributes.set(JAVA_LONG, SLICE_AT, slice.toNanos());
            long _ = (long) SYSTEM_CALL.invokeExact((long) call, (long) thread, attributes, 0L);
        } catch (Throwable e) {
            throw new AssertionError("sched_setattr throws nothing", e);
        }
    }
}
