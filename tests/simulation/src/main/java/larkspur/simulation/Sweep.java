package larkspur.simulation;

import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a range of seeds on several threads. */
@Command(name = "tests/simulation/run", mixinStandardHelpOptions = true, description = "Run seeds of the simulation.")
public final class Sweep implements Callable<Integer> {
    private static final int LONGEST_SUMMARY = 600;

    @Spec
    CommandSpec spec;

    @Parameters(index = "0", paramLabel = "FIRST", description = "The first seed. By itself, its whole story is told.")
    long first;

    @Parameters(index = "1", paramLabel = "COUNT", defaultValue = "1", description = "How many seeds.")
    int count;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--fleet",
            paramLabel = "NODES",
            description = "Play the script for a large fleet instead, with this many nodes.")
    @Nullable
    Integer fleet;

    private final SortedMap<String, Long> counts = new TreeMap<>();
    private int done;
    private int failed;
    private long fingerprint;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Sweep()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (count < 1 || threads < 1) {
            throw new ParameterException(spec.commandLine(), "COUNT and --threads must be at least 1");
        }
        if (fleet != null && fleet < LargeFleet.FEWEST_NODES) {
            throw new ParameterException(spec.commandLine(), "--fleet must be at least " + LargeFleet.FEWEST_NODES);
        }
        try (ForkJoinPool pool = new ForkJoinPool(threads)) {
            pool.submit(() -> LongStream.range(first, first + count).parallel().forEach(seed -> take(run(seed))))
                    .join();
        }
        counts.forEach((what, times) -> say(String.format(Locale.ROOT, "%,14d  %s", times, what)));
        say("%d seeds, %d failed, fingerprint %016x".formatted(done, failed, fingerprint));
        return failed == 0 ? 0 : 1;
    }

    private Run run(long seed) {
        return fleet == null ? Run.of(seed) : LargeFleet.run(seed, fleet, figures -> say(figures.toString()));
    }

    private synchronized void take(Run run) {
        done++;
        failed += run.passed() ? 0 : 1;
        fingerprint += run.fingerprint();
        run.story().counts().forEach((what, times) -> counts.merge(what, times, Long::sum));
        if (count == 1 && fleet == null) {
            say(run.report());
        } else if (!run.passed()) {
            String failure = String.join("; ", run.failures()).replaceAll("\\s+", " ");
            say("Seed " + run.seed() + " FAILED: " + failure.substring(0, Math.min(failure.length(), LONGEST_SUMMARY)));
        }
        if (done % 1000 == 0) {
            say(done + " done, " + failed + " failed");
        }
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
    }
}
