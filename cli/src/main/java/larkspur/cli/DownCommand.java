package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stop what `up` started, and keep the data.")
final class DownCommand implements Callable<Integer> {
    private static final Duration GRACE = Duration.ofSeconds(20);
    private static final Duration REAPING = Duration.ofSeconds(2);

    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "D", description = "The folder given to `up`.")
    private Path dir;

    /** A process that holds one of the cluster's pid files. */
    record Running(Path pidFile, ProcessHandle process) {
        String name() {
            return pidFile.getFileName().toString().replace(".pid", "");
        }

        boolean holdsOn() {
            return PidFile.holder(pidFile).equals(Optional.of(process));
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        List<Running> running = running(dir);
        // The simulators go last, so that they answer the nodes' calls in flight.
        var isNode = running.stream()
                .collect(Collectors.partitioningBy(each -> each.name().startsWith("node")));
        stop(isNode.getOrDefault(true, List.of()), out);
        stop(isNode.getOrDefault(false, List.of()), out);
        // Gone from the process table too, unless a parent is slow to collect one.
        awaitNone(running, each -> each.process().isAlive(), REAPING);

        ClusterFile cluster = ClusterFile.read(dir)
                .orElseThrow(() -> new Failure("no cluster in " + dir + ": it has no cluster.json"));
        var readiness = new LocalCluster(dir, cluster.settings(), Optional.of(cluster)).readiness();
        for (ClusterFile.Entry node : cluster.nodes()) {
            if (readiness.answers(node.url())) {
                throw new Failure("the node at " + node.url()
                        + " still answers. It was not started with its command in cluster.json, so stop it yourself");
            }
        }
        out.printf(
                "%s The data stays in %s%n",
                running.isEmpty() ? "Nothing was running." : "Stopped " + running.size() + " processes.", dir);
        return ExitCode.OK;
    }

    static List<Running> running(Path dir) throws IOException {
        Path folder = Member.pidFolder(dir);
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (var files = Files.list(folder)) {
            return files.sorted()
                    .flatMap(file -> PidFile.holder(file).map(process -> new Running(file, process)).stream())
                    .toList();
        }
    }

    static void stop(List<Running> running, PrintWriter out) throws InterruptedException {
        running.forEach(each -> each.process().destroy());
        List<Running> left = awaitNone(running, Running::holdsOn, GRACE);
        for (Running each : left) {
            out.printf("%s did not stop within %d s, so it is killed.%n", each.name(), GRACE.toSeconds());
            each.process().destroyForcibly();
        }
        left = awaitNone(left, Running::holdsOn, GRACE);
        if (!left.isEmpty()) {
            throw new Failure("can't stop %s, process %d"
                    .formatted(left.getFirst().name(), left.getFirst().process().pid()));
        }
    }

    /** Returns those that still match when the time is up. */
    private static List<Running> awaitNone(List<Running> running, Predicate<Running> matches, Duration limit)
            throws InterruptedException {
        var deadline = new Deadline(limit);
        List<Running> left;
        do {
            left = running.stream().filter(matches).toList();
        } while (!left.isEmpty() && deadline.pause());
        return left;
    }
}
