package larkspur.verify;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.concurrent.Callable;
import larkspur.load.ClusterOptions;
import larkspur.load.DurationConverter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code larkspur verify}. */
@Command(
        name = "verify",
        description = {
            "Checks the recorded histories against the cluster and the ledgers, promise by promise.",
            "It only reads, and exits 0 only if all hold."
        })
public final class VerifyCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private ClusterOptions cluster;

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
            description = "How far apart the machines' clocks may be. Default: 1ms, for one machine.")
    private Duration clockError = Verifier.DEFAULT.clockError();

    @Option(names = "--allow-stuck", description = "Let orders end stuck, if they are uncharged.")
    private boolean allowStuck;

    @Option(
            names = "--retry-budget",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "The cluster's retry budget. Without it, P11 is not judged.")
    private @Nullable Duration retryBudget;

    @Option(names = "--json", description = "Print the verdict as one line of JSON.")
    private boolean json;

    @Override
    public Integer call() throws InterruptedException {
        PrintWriter out = command.commandLine().getOut();
        PrintWriter err = command.commandLine().getErr();
        try {
            Verdict verdict = new Verifier(wait, clockError, allowStuck, retryBudget)
                    .verify(cluster.target(), phase -> {
                        if (!json) {
                            err.println(phase + "...");
                        }
                    });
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
}
