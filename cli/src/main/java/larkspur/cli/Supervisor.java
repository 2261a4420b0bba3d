package larkspur.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import larkspur.backup.LastFlush;
import larkspur.node.WrongFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/** Keeps a machine's nodes running. They write to its own output, so they need nothing from it, and outlive it if it is killed. */
final class Supervisor {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final Duration BETWEEN_STARTS = Duration.ofSeconds(2);

    record Child(String name, Path pidFile, List<String> command, Map<String, String> environment) {}

    private final List<Child> children;
    private final Map<Child, ProcessHandle> running = new ConcurrentHashMap<>();
    private boolean stopping;

    Supervisor(List<Child> children) {
        this.children = children;
    }

    /** Returns the code to exit with, once no node runs or will be started again. */
    int run() {
        LOG.info("Running {} nodes", children.size());
        var exitCode = new CompletableFuture<Integer>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stop();
            // The JVM would report the signal.
            Runtime.getRuntime().halt(exitCode.join());
        }));
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Integer> codes =
                    children.stream()
                            .map(child -> CompletableFuture.supplyAsync(() -> keep(child), threads))
                            .toList()
                            .stream()
                            .map(CompletableFuture::join)
                            .toList();
            exitCode.complete(summary(codes));
        } finally {
            exitCode.complete(ExitCode.SOFTWARE);
        }
        return exitCode.join();
    }

    private int summary(List<Integer> codes) {
        if (codes.contains(LastFlush.EXIT_CODE)) {
            return LastFlush.EXIT_CODE;
        }
        return isStopping() && codes.getFirst() != ExitCode.USAGE ? ExitCode.OK : codes.getFirst();
    }

    /** Returns the node's last exit code. */
    int keep(Child child) {
        try {
            for (boolean isFirstStart = true; ; isFirstStart = false) {
                int code = isFirstStart ? runOnce(child) : runAgain(child);
                if (isStopping()) {
                    return code;
                }
                if (code == ExitCode.USAGE || code == WrongFolder.EXIT_CODE) {
                    LOG.error("{} has exited with {}, which no restart mends", child.name, code);
                    // The others would wait in vain for a cluster to join.
                    if (code == ExitCode.USAGE && isFirstStart && child.equals(children.getFirst())) {
                        stop();
                    }
                    return code;
                }
                LOG.warn(
                        "{} has exited with {}, and starts again in {} s",
                        child.name,
                        code,
                        BETWEEN_STARTS.toSeconds());
                Thread.sleep(BETWEEN_STARTS);
            }
        } catch (IOException | InterruptedException e) {
            stop();
            throw new Failure("can't start a node: " + Larkspur.describe(e), e);
        }
    }

    /** A start that has worked before may fail for a passing lack of memory, which must not end the machine's other nodes. */
    private int runAgain(Child child) throws InterruptedException {
        while (!isStopping()) {
            try {
                return runOnce(child);
            } catch (IOException e) {
                LOG.error(
                        "{} can't be started, and is tried again in {} s: {}",
                        child.name,
                        BETWEEN_STARTS.toSeconds(),
                        Larkspur.describe(e));
                Thread.sleep(BETWEEN_STARTS);
            }
        }
        return ExitCode.OK;
    }

    private int runOnce(Child child) throws IOException, InterruptedException {
        Optional<ProcessHandle> leftRunning = PidFile.holder(child.pidFile);
        if (leftRunning.isPresent()) {
            LOG.info(
                    "{} is running already, as process {}",
                    child.name,
                    leftRunning.get().pid());
            watch(child, leftRunning.get());
            // Only a parent learns the code, and a process that has no parent to reap it may never read as ended.
            while (PidFile.holder(child.pidFile).isPresent()) {
                Thread.sleep(Duration.ofMillis(200));
            }
            return ExitCode.OK;
        }
        if (isStopping()) {
            return ExitCode.OK;
        }
        ProcessBuilder builder = new ProcessBuilder(child.command).inheritIO();
        builder.environment().putAll(child.environment);
        Process process = builder.start();
        watch(child, process.toHandle());
        return process.waitFor();
    }

    private synchronized void watch(Child child, ProcessHandle process) {
        running.put(child, process);
        if (stopping) {
            process.destroy();
        }
    }

    /** All at once, since no two of them share a shard, and so each has its heirs elsewhere. */
    private synchronized void stop() {
        stopping = true;
        running.values().forEach(ProcessHandle::destroy);
    }

    private synchronized boolean isStopping() {
        return stopping;
    }
}
