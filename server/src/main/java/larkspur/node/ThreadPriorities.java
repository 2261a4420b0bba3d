package larkspur.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import larkspur.replication.Machine;

/**
 * Keeps checkpoints, merges, TLS handshakes and the compilers to a tenth of the core each while the loop wants it. As its equals they take a third to
 * a half, and a loop that needs more than the rest falls behind. The compilers are spared until the code is warm, since the loop
 * would otherwise stay slow for minutes. It works only on Linux. See journal/stalls-on-the-loop.md.
 */
final class ThreadPriorities {
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final int PRIO_PROCESS = 0;
    private static final int OWN_THREAD = 0;

    /** At the lowest priority, beside a busy process, a thread could starve while it held a lock that the loop needed. */
    private static final int NICE = 10;

    /** A quarter of the core is enough to keep a compiler that has its profiles supplied with work. */
    private static final int REHEARSAL_NICE = 5;

    private static final Duration PERIOD = Duration.ofSeconds(5);
    private static final Pattern LOOP = Pattern.compile("loop.*");
    private static final Pattern WORKERS = Pattern.compile("checkpoints|merges|handshakes.*");
    private static final Pattern COMPILERS = Pattern.compile("C[12] Compiler.*");

    /** The code is warm once the loop takes over this share of a core, and the compilers under half of that. */
    private static final double BUSY_SHARE = 0.1;

    @SuppressWarnings("restricted")
    private static final MethodHandle SET_PRIORITY = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    /** A thread, as the kernel knows it: for how long it has run, and has waited for a core. */
    record Task(int id, String name, long cpuNanos, long waitNanos) {}

    private List<Task> before = List.of();
    private boolean warm;

    /** It goes on looking, since a worker's thread starts only with its first task. */
    static void start() {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("priorities").daemon().factory())
                .scheduleWithFixedDelay(new ThreadPriorities()::lower, 0, PERIOD.toSeconds(), TimeUnit.SECONDS);
    }

    /**
     * Has the optimizing compiler give way to the loop from now on, if the JVM has its cache. With the profiles in that, the first
     * compiler's code collects none of its own, and is fast enough for a sale. Without them the loop would stay slow.
     */
    static void putOptimizerLast() {
        if (AotCache.isInUse()) {
            tasks().stream().filter(task -> task.name.startsWith("C2 Compiler")).forEach(task -> set(task.id, NICE));
        }
    }

    /** Has the calling thread, and those that it starts, give way to the node's loop and the compilers. */
    static void putOwnThreadLast() {
        setOwn(REHEARSAL_NICE);
    }

    /** The same, beside a loop that serves callers and an optimizing compiler that gives way to it. */
    static void putOwnThreadInBackground() {
        setOwn(NICE);
    }

    private static void setOwn(int nice) {
        if (THREADS.toFile().exists()) {
            set(OWN_THREAD, nice);
        }
    }

    void lower() {
        List<Task> tasks = tasks();
        background(tasks).forEach(task -> set(task.id, NICE));
        for (Task task : tasks) {
            if (LOOP.matcher(task.name).matches()) {
                TimeSlices.set(task.id, TimeSlices.OF_THE_LOOP);
            } else if (task.name.equals(Machine.SYNC_THREAD)) {
                TimeSlices.set(task.id, TimeSlices.OF_SYNCS);
            } else if (WORKERS.matcher(task.name).matches()) {
                // A thread that the loop has started has inherited its slice.
                TimeSlices.set(task.id, TimeSlices.USUAL);
            }
        }
    }

    private static void set(int thread, int nice) {
        try {
            int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, thread, nice);
        } catch (Throwable e) {
            throw new AssertionError("setpriority throws nothing", e);
        }
    }

    /** Takes the threads once in each period, and returns those that should give way to the loop. */
    List<Task> background(List<Task> now) {
        // Where other programs take most of the core, the compilers get little of it however much they have to do.
        double available = 1 - share(LOOP, Task::waitNanos, now);
        warm |= share(LOOP, Task::cpuNanos, now) > BUSY_SHARE
                && share(COMPILERS, Task::cpuNanos, now) < available * BUSY_SHARE / 2;
        before = now;
        return now.stream()
                .filter(task -> WORKERS.matcher(task.name).matches()
                        || (warm && COMPILERS.matcher(task.name).matches()))
                .toList();
    }

    private double share(Pattern names, ToLongFunction<Task> time, List<Task> now) {
        long spentNanos = now.stream()
                .filter(task -> names.matcher(task.name).matches())
                .mapToLong(task -> time.applyAsLong(task)
                        - before.stream()
                                .filter(old -> old.id == task.id)
                                .mapToLong(time)
                                .sum())
                .sum();
        return (double) spentNanos / PERIOD.toNanos();
    }

    /** Empty on other systems. */
    private static List<Task> tasks() {
        List<Task> tasks = new ArrayList<>();
        for (String id : Objects.requireNonNullElse(THREADS.toFile().list(), new String[0])) {
            Path folder = THREADS.resolve(id);
            try {
                String[] times = Files.readString(folder.resolve("schedstat")).split(" ", 3);
                tasks.add(new Task(
                        Integer.parseInt(id),
                        Files.readString(folder.resolve("comm")).strip(),
                        Long.parseLong(times[0]),
                        Long.parseLong(times[1])));
            } catch (IOException _) {
                // The thread has ended.
            }
        }
        return tasks;
    }
}
