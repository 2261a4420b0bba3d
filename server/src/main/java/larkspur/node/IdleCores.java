package larkspur.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.transport.Pace.Cores;

/** Measures how much is left of the cores that this process may use. The loop's own sleep would miss other threads, the kernel and the host. */
final class IdleCores {
    private static final Path COUNTERS = Path.of("/proc/stat");
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** Columns of a core's line. Those after the last repeat earlier ones. */
    private static final int SYSTEM = 3;

    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;
    private static final int INTERRUPTS = 6;
    private static final int SOFT_INTERRUPTS = 7;
    private static final int LAST = 8;

    /** The names of the cores' lines. */
    private final Set<String> cores = new HashSet<>();

    private long[] before = new long[LAST + 1];

    /** @param allowed as in 0-3,8 */
    IdleCores(String allowed) {
        for (String range : allowed.strip().split(",", -1)) {
            String[] ends = range.split("-", 2);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(core -> cores.add("cpu" + core));
        }
    }

    /** Tells the listener every second, from another thread. Does nothing but on Linux. */
    static void reportTo(Consumer<Cores> listener) {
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

    /** What the cores did since the last lines of counters. If those don't tell, as in some sandboxes, one is taken to be idle. */
    Cores after(List<String> lines) {
        long[] now = new long[LAST + 1];
        int found = 0;
        for (String line : lines) {
            String[] columns = line.startsWith("cpu") ? line.split(" +", -1) : new String[0];
            if (columns.length > LAST && cores.contains(columns[0])) {
                found++;
                for (int column = 1; column <= LAST; column++) {
                    now[column] += Long.parseLong(columns[column]);
                }
            }
        }
        boolean isFirst = Arrays.stream(before).sum() == 0;
        long[] spent = new long[LAST + 1];
        Arrays.setAll(spent, column -> Math.max(0, now[column] - before[column]));
        before = now;
        double all = (double) Arrays.stream(spent).sum();
        return isFirst || all == 0
                ? Cores.IDLE
                : new Cores(
                        found * (spent[IDLE] + spent[IO_WAIT]) / all,
                        (spent[SYSTEM] + spent[INTERRUPTS] + spent[SOFT_INTERRUPTS]) / all);
    }

    private static List<String> linesOf(Path file) {
        try {
            return Files.readAllLines(file, ISO_8859_1);
        } catch (IOException _) {
            return List.of();
        }
    }
}
