package larkspur.load;

import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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
        description = "Offer orders at a fixed rate, and record every request and answer for `verify`.",
        footer = "%nProgress goes to standard error. The last line of standard output is the result, as JSON.",
        subcommands = MergeCommand.class,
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
            names = "--step",
            paramLabel = "TIME=R",
            converter = RateStep.Converter.class,
            description = "Changes the rate so long after the start, as in 1m=25k. Repeatable.")
    private List<RateStep> steps = new ArrayList<>();

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long to offer them. Default: the workload's (60s for flash and plain).")
    private @Nullable Duration duration;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Sends the same orders, under the same keys, as any run with this seed and rate.")
    private @Nullable Long seed;

    @Option(
            names = "--settle-timeout",
            paramLabel = "TIME",
            defaultValue = "2m",
            converter = DurationConverter.class,
            description = "How long to wait afterwards for orders to settle. Default: ${DEFAULT-VALUE}.")
    private Duration settleTimeout;

    @Option(
            names = "--part",
            paramLabel = "K/N",
            defaultValue = "1/1",
            converter = Part.Converter.class,
            description =
                    "Serves one of N ranges of customers. Give all N the same options: rates are the whole sale's.")
    private Part part;

    @Option(
            names = "--start-at",
            paramLabel = "WHEN",
            converter = StartConverter.class,
            description = "When the first order is due, in RFC 3339 or seconds since 1970. Default: once ready.")
    private @Nullable Instant startAt;

    @Mixin
    private SaleOptions cluster;

    @Override
    public Integer call() {
        PrintWriter err = command.commandLine().getErr();
        try {
            Load load = new Load(
                    cluster.target(),
                    new Load.Options(workload, rate, steps, duration, seed, settleTimeout, part, startAt));
            return load.run(
                    progress -> {
                        if (progress.second() == 1 || progress.second() % SECONDS_BETWEEN_LINES == 0) {
                            err.println(progress.describe());
                        }
                    },
                    summary -> summary.report(command.commandLine().getOut(), err));
        } catch (LoadException e) {
            err.println(e.getMessage());
            return 1;
        }
    }

    /** For the help text. */
    static final class BuiltIn implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return WorkloadFile.BUILT_IN.iterator();
        }
    }
}
