package larkspur.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/** Measures how much is left of the cores that this process may use. The loop's own sleep would miss other threads, the kernel and the host. */
final class IdleCores {
    private static final Path COUNTERS = Path.of("/proc/stat");
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** Columns of a core's line. Those after the last repeat earlier ones. */
    private static final int IDLE = 4;

    private static final int IO_WAIT = 5;
    private static final int LAST = 8;

    /** The names of the cores' lines. */
    private final Set<String> cores = new HashSet<>();

    private long idleBefore;
    private long allBefore;

    /** @param allowed as in 0-3,8 */
    IdleCores(String allowed) {
        for (String range : allowed.strip().split(",", -1)) {
            String[] ends = range.split("-", 2);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(core -> cores.add("cpu" + core));
        }
    }

    /** Tells the listener every second, from another thread. Does nothing but on Linux. */
    static void reportTo(DoubleConsumer listener) {
        linesOf(STATUS).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .map(line -> new IdleCores(line.substring(ALLOWED.length())))
                .forEach(idle -> {
                    var _ = Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform()
                                    .name("idle-cores")
                                    .daemon()
                                    .factory())
                            .scheduleWithFixedDelay(
                                    () -> listener.accept(idle.after(linesOf(COUNTERS))), 0, 1, TimeUnit.SECONDS);
                });
    }

    /** How many cores were idle since the last lines of counters. If those don't tell, as in some sandboxes, one is taken to be. */
    double after(List<String> lines) {
        long idle = 0;
        long all = 0;
        int found = 0;
        for (String line : lines) {
            String[] columns = line.startsWith("cpu") ? line.split(" +", -1) : new String[0];
            if (columns.length > LAST && cores.contains(columns[0])) {
                found++;
                idle += Long.parseLong(columns[IDLE]) + Long.parseLong(columns[IO_WAIT]);
                for (int column = 1; column <= LAST; column++) {
                    all += Long.parseLong(columns[column]);
                }
            }
        }
        double share = allBefore > 0 && all > allBefore ? found * (double) (idle - idleBefore) / (all - allBefore) : 1;
        idleBefore = idle;
        allBefore = all;
        return Math.max(0, share);
    }

    private static List<String> linesOf(Path file) {
        try {
            return Files.readAllLines(file, ISO_8859_1);
        } catch (IOException _) {
            return List.of();
        }
    }
}
