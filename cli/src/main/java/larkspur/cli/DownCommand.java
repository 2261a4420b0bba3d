package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import larkspur.backup.LastFlush;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stop what `up` started, and keep the data.")
final class DownCommand implements Callable<Integer> {
    private static final Duration REAPING = Duration.ofSeconds(2);

    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "D", description = "The folder given to `up`.")
    private Path dir;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        List<Running> running = Running.in(dir);
        // The simulators go last, so that they answer the nodes' calls in flight.
        var isNode = running.stream()
                .collect(Collectors.partitioningBy(each -> each.name().startsWith("node")));
        List<Running> nodes = isNode.getOrDefault(true, List.of());
        Map<Running, Long> logged = new LinkedHashMap<>();
        nodes.forEach(node -> logged.put(node, logOf(node).toFile().length()));
        Running.stop(nodes, out);
        Running.stop(isNode.getOrDefault(false, List.of()), out);
        // Gone from the process table too, unless a parent is slow to collect one.
        Running.awaitNone(running, each -> each.process().isAlive(), REAPING);

        ClusterFile cluster = ClusterFile.require(dir);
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
        for (var node : logged.entrySet()) {
            if (loggedAfter(node.getKey(), node.getValue()).contains(LastFlush.FAILED)) {
                throw new Failure(node.getKey().name() + " has stopped with an error. " + LastFlush.FAILED);
            }
        }
        return ExitCode.OK;
    }

    private Path logOf(Running node) {
        return dir.resolve("logs").resolve(node.name() + ".log");
    }

    /** The nodes are not this command's children, so it learns how one ended only from its log. */
    private String loggedAfter(Running node, long offset) throws IOException {
        if (logOf(node).toFile().length() <= offset) {
            return "";
        }
        try (InputStream log = Files.newInputStream(logOf(node))) {
            log.skipNBytes(offset);
            return new String(log.readAllBytes(), UTF_8);
        }
    }
}
