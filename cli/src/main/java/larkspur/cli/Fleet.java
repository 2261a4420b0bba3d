package larkspur.cli;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import larkspur.load.history.FaultLog;
import larkspur.load.v1.Fault.Victim;

/**
 * The nodes' processes during {@code chaos}. Like a service manager, it restarts a node that exits unasked. It looks for
 * those whenever its one thread waits, so nothing is started behind the back of a fault or of the clean-up.
 */
final class Fleet {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    /** A node hands its leaderships over within 8 s. */
    private static final Duration LONGEST_EXIT = Duration.ofSeconds(30);

    private final LocalCluster cluster;
    private final FaultLog log;
    private final Map<Integer, ProcessHandle> running = new TreeMap<>();
    private final Set<Integer> damaged = new HashSet<>();
    private final List<String> surprises = new ArrayList<>();
    private final List<Instant> halts = new ArrayList<>();

    /** Something that is waited for. */
    interface Condition {
        boolean holds() throws IOException, InterruptedException;
    }

    Fleet(LocalCluster cluster, FaultLog log) {
        this.log = log;
        this.cluster = cluster;
        cluster.plan().members().forEach(this::adopt);
    }

    /** Takes over a node that is running. */
    void adopt(int node) {
        Member member = cluster.node(node);
        running.put(node, member.process().orElseThrow(() -> new Failure(member.name() + " has died by itself")));
    }

    void start(int node) throws IOException {
        running.put(node, cluster.node(node).start().toHandle());
    }

    void kill(List<Integer> nodes) throws IOException, InterruptedException {
        restartExited();
        List<ProcessHandle> processes = nodes.stream().map(this::release).toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        await(
                "the end of nodes " + nodes,
                LONGEST_EXIT,
                () -> processes.stream().noneMatch(ProcessHandle::isAlive));
    }

    void terminate(int node) throws IOException, InterruptedException {
        restartExited();
        ProcessHandle process = release(node);
        process.destroy();
        await("node " + node + "'s exit after SIGTERM", LONGEST_EXIT, () -> !process.isAlive());
    }

    /** Does something while a node is frozen. */
    void freeze(int node, Work meanwhile) throws IOException, InterruptedException {
        restartExited();
        ProcessHandle process = release(node);
        signal("STOP", process);
        meanwhile.run();
        signal("CONT", process);
        running.put(node, process);
    }

    /** From now on the node has a reason to halt: a bad checksum. */
    void markDamaged(int node) {
        damaged.add(node);
    }

    void pause(Duration time) throws IOException, InterruptedException {
        var deadline = new Deadline(time);
        do {
            restartExited();
        } while (deadline.pause());
    }

    void awaitReady() throws IOException, InterruptedException {
        for (int node : List.copyOf(running.keySet())) {
            await(
                    "node " + node + " to be ready",
                    () -> Api.isOk(cluster.node(node).url().resolve("/readyz")));
        }
    }

    void await(String what, Condition condition) throws IOException, InterruptedException {
        await(what, PATIENCE, condition);
    }

    /** How often in this time a node with a damaged disk halted, and was started again. */
    long halts(Instant from, Instant until) {
        return halts.stream()
                .filter(at -> !at.isBefore(from) && at.isBefore(until))
                .count();
    }

    /** Each time that a node with a sound disk exited by itself. */
    List<String> surprises() {
        return surprises;
    }

    private void await(String what, Duration limit, Condition condition) throws IOException, InterruptedException {
        var deadline = new Deadline(limit);
        while (!condition.holds()) {
            restartExited();
            if (!deadline.pause()) {
                throw new Failure("waited %d s in vain for %s".formatted(limit.toSeconds(), what));
            }
        }
    }

    private void restartExited() throws IOException {
        for (var entry : Map.copyOf(running).entrySet()) {
            if (!entry.getValue().isAlive()) {
                Member node = cluster.node(entry.getKey());
                log.begin(Victim.NODES, node.name() + " exits by itself");
                String lastWords = node.lastWords(0);
                if (damaged.contains(entry.getKey())) {
                    halts.add(Instant.now());
                } else {
                    surprises.add(node.name() + " exited by itself: " + lastWords);
                }
                start(entry.getKey());
            }
        }
    }

    private ProcessHandle release(int node) {
        ProcessHandle process = running.remove(node);
        if (process == null) {
            throw new IllegalStateException("node " + node + " is not running");
        }
        return process;
    }

    /** The process is a child of this one, and was alive a moment ago, so its id is nobody else's. */
    private static void signal(String name, ProcessHandle process) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                .start()
                .waitFor();
    }
}
