package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.replication.Assignment;
import larkspur.replication.DiskStores;
import larkspur.replication.GroupId;
import larkspur.replication.Limits;
import larkspur.replication.Stores;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real files and background threads, under the simulated clock and network. */
class RealDiskTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final Limits LIMITS = new Limits(32 << 10, 4, 400 << 10, Duration.ofSeconds(1), 4 << 10, 4 << 20);

    private record Node(SimulatedProcess process, DiskStores disk) {}

    private final Simulation simulation = new Simulation(1);
    private final History history = new History();
    private final Queue<Runnable> fromThreads = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Node> nodes = new HashMap<>();
    private int leader = -1;

    @TempDir
    private Path root;

    @AfterEach
    void stopAll() {
        List.copyOf(nodes.keySet()).forEach(this::stop);
    }

    @Test
    @Timeout(300)
    void aBlankNodeGetsASnapshotUnderLoadAndAllRestartFromDisk() {
        NODES.forEach(node -> start(node, "node" + node));
        await(() -> history.acknowledgedWrites() > 400 && !Files.exists(root.resolve("node1/log/000000000001.log")));

        stop(0);
        await(() -> leader == 1);
        start(0, "blank");
        await(() -> leader == 0);
        assertThat(root.resolve("node1/stores/real-0/outgoing")).exists();
        assertThat(status(0).checkpointIndex()).isPositive();

        stopAll();
        leader = -1;
        int before = history.acknowledgedWrites();
        start(0, "blank");
        start(1, "node1");
        start(2, "node2");
        await(() -> leader == 0 && history.acknowledgedWrites() > before + 10);
    }

    @Test
    void aFolderCannotBeUsedTwice() {
        start(0, "shared");
        assertThatThrownBy(() -> start(1, "shared")).hasMessageContaining("is in use");
    }

    @Test
    void aLogThatTwoFoldersLeadToCannotBeUsedTwice() throws IOException {
        start(0, "node0");
        Files.createSymbolicLink(
                Files.createDirectory(root.resolve("node1")).resolve("log"), root.resolve("node0/log"));
        assertThatThrownBy(() -> start(1, "node1")).hasMessageContaining("log is in use");
    }

    private Stores.ReplicaStatus status(int node) {
        return nodes.get(node).disk.stores().status().getFirst();
    }

    private void start(int node, String folder) {
        SimulatedProcess process = simulation.start(node);
        DiskStores disk = new DiskStores(
                threadSafe(process.loop()),
                process.ticker(),
                process.network(),
                node,
                root.resolve(folder),
                simulation.newRandom(),
                LIMITS);
        nodes.put(node, new Node(process, disk));
        disk.stores().place(new GroupId("real", 0), Assignment.founding(NODES), store -> {
            leader = node;
            return new Clerk(store, process.loop(), simulation.newRandom(), history, Duration.ofMillis(10));
        });
    }

    private void stop(int node) {
        Node stopped = nodes.remove(node);
        stopped.process.kill();
        stopped.disk.close();
    }

    /** Slows the simulated clock, or the background threads would seem endlessly slow. */
    private void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).isFalse();
            for (Runnable task; (task = fromThreads.poll()) != null; ) {
                task.run();
            }
            simulation.runFor(Duration.ofMillis(2));
            LockSupport.parkNanos(200_000);
        }
    }

    private Loop threadSafe(Loop loop) {
        return new Loop() {
            @Override
            public LoadMonitor load() {
                return loop.load();
            }

            @Override
            public long nanoTime() {
                return loop.nanoTime();
            }

            @Override
            public void execute(Runnable task) {
                fromThreads.add(() -> loop.execute(task));
            }

            @Override
            public Timer schedule(Duration delay, Runnable task) {
                return loop.schedule(delay, task);
            }
        };
    }
}
