package larkspur.load;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code larkspur load}. */
@Command(
        name = "load",
        description = "Offers orders at a fixed rate, and records every request and answer for `verify`.",
        footer = "%nProgress goes to standard error. The last line of standard output is the result, as JSON.",
        sortOptions = false)
public final class LoadCommand implements Callable<Integer> {
    private static final int SECONDS_BETWEEN_LINES = 5;

    @Spec
    private CommandSpec command;

    @Option(
            names = "--workload",
            paramLabel = "NAME|FILE",
            defaultValue = "flash",
            completionCandidates = BuiltIn.class,
            description = "A JSON file, or one of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private String workload;

    @Option(
            names = "--rate",
            paramLabel = "R",
            converter = RateConverter.class,
            description = "Orders a second. Default: the workload's (1000).")
    private @Nullable Double rate;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long to offer them. Default: the workload's (60s for flash and plain).")
    private @Nullable Duration duration;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Sends the same orders, under the same keys, as any run with this seed.")
    private @Nullable Long seed;

    @Option(
            names = "--settle-timeout",
            paramLabel = "TIME",
            defaultValue = "2m",
            converter = DurationConverter.class,
            description = "How long to wait afterwards for orders to settle. Default: ${DEFAULT-VALUE}.")
    private Duration settleTimeout;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        PrintWriter err = command.commandLine().getErr();
        try {
            Load load = new Load(cluster.target(), new Load.Options(workload, rate, duration, seed, settleTimeout));
            return load.run(
                    progress -> {
                        if (progress.second() == 1 || progress.second() % SECONDS_BETWEEN_LINES == 0) {
                            err.println(progress.describe());
                        }
                    },
                    this::report);
        } catch (LoadException e) {
            err.println(e.getMessage());
            return 1;
        }
    }

    private int report(Summary summary) {
        PrintWriter err = command.commandLine().getErr();
        String failure = summary.run().stopped();
        if (failure == null && summary.offered() > 0 && summary.accepted() + summary.refused() == 0) {
            failure = "The cluster neither accepted nor refused any order: " + summary.failedTries();
        }
        if (failure != null) {
            err.println(failure);
        }
        if (summary.settled() < summary.accepted()) {
            err.println("%,d accepted orders were not seen to settle. Last seen: %s"
                    .formatted(summary.accepted() - summary.settled(), summary.statuses()));
        }
        command.commandLine().getOut().println(summary.toJson());
        return failure == null ? 0 : 1;
    }

    /** For the help text. */
    static final class BuiltIn implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return WorkloadFile.BUILT_IN.iterator();
        }
    }
}
