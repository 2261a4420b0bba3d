package larkspur.verify;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import larkspur.load.DurationConverter;
import larkspur.load.Part;
import larkspur.load.SaleOptions;
import larkspur.load.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code larkspur verify}. */
@Command(
        name = "verify",
        description = {
            "Check the recorded histories against the cluster and the ledgers, promise by promise.",
            "It only reads, and exits 0 only if all hold."
        })
public final class VerifyCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private SaleOptions cluster;

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long orders, captures and undos may take to finish. Default: 2m.")
    private Duration wait = Verifier.DEFAULT.patience();

    @Option(
            names = "--clock-error",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description =
                    "Allowed beyond the clocks' measured offsets. Only histories of release 0.1.0 need more. Default: 1ms.")
    private Duration clockError = Verifier.DEFAULT.clockError();

    @Option(names = "--allow-stuck", description = "Let orders end stuck, if they are uncharged.")
    private boolean allowStuck;

    @Option(
            names = "--retry-budget",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "The cluster's retry budget. Default: what the loads recorded.")
    private @Nullable Duration retryBudget;

    @Option(
            names = "--accepted-from",
            paramLabel = "TIME",
            description =
                    "Leave out the orders from before this time, such as 2027-01-08T15:04:05Z, which no load has placed.")
    private @Nullable Instant acceptedFrom;

    @Option(
            names = "--part",
            paramLabel = "K/N",
            converter = Part.Converter.class,
            description = "Check only these customers, as `load --part` divides them.")
    private Part part = Part.WHOLE;

    @Option(names = "--save", paramLabel = "FILE", description = "Write what --merge needs of this part.")
    private @Nullable Path save;

    @Option(
            names = "--merge",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Give the verdict from all the parts' saved files. It needs no cluster.")
    private List<Path> merge = List.of();

    @Option(names = "--json", description = "Print the verdict as one line of JSON.")
    private boolean json;

    @Override
    public Integer call() {
        PrintWriter out = command.commandLine().getOut();
        PrintWriter err = command.commandLine().getErr();
        try {
            Verdict verdict = merge.isEmpty() ? examine(err) : merged();
            out.print(json ? verdict.json() + "\n" : verdict.text());
            return verdict.holds() ? 0 : 1;
        } catch (IOException e) {
            // A file system's message is often just the path.
            String cause = e instanceof FileSystemException || e.getMessage() == null ? e.toString() : e.getMessage();
            err.println("Nothing was verified. " + Report.printable(cause));
            if (json) {
                out.println(Report.jsonError(cause));
            }
            return 1;
        } finally {
            out.flush();
        }
    }

    private Verdict examine(PrintWriter err) throws IOException {
        Target target = cluster.target();
        if (save != null) {
            // A bad path shows now and not after the work, and a failure leaves no earlier verdict to be merged.
            Files.write(save, new byte[0]);
        }
        long beganNanos = System.nanoTime();
        PartReport report = new Verifier(wait, clockError, allowStuck, retryBudget, acceptedFrom)
                .examine(target, part, phase -> {
                    if (!json) {
                        err.printf(
                                "%4d s  %s...%n",
                                Duration.ofNanos(System.nanoTime() - beganNanos).toSeconds(), phase);
                    }
                });
        if (save != null) {
            report.write(save);
        }
        return part.of() == 1 ? Merge.whole(List.of(report)) : Merge.partial(report);
    }

    private Verdict merged() throws IOException {
        if (save != null || part.of() > 1) {
            throw new ParameterException(
                    command.commandLine(),
                    "--merge takes the files that --part and --save wrote, and not those options");
        }
        List<PartReport> reports = new ArrayList<>();
        for (Path file : merge) {
            reports.add(PartReport.read(file));
        }
        return Merge.whole(reports);
    }
}
