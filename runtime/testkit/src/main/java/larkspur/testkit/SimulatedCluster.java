package larkspur.testkit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import larkspur.platform.StorageFailure;
import larkspur.replication.Limits;
import larkspur.replication.Machine;
import larkspur.replication.RaftStores;
import larkspur.replication.Stores;

/**
 * Nodes that run the real {@link Stores} on simulated disks.
 *
 * {@snippet :
 * Simulation simulation = new Simulation(seed);
 * SimulatedCluster cluster = new SimulatedCluster(simulation, (process, stores) -> stores.place(id, Assignment.founding(nodes), Clerk::new));
 * nodes.forEach(cluster::start);
 * simulation.runFor(Duration.ofSeconds(1));
 * cluster.losePower(0);
 * }
 */
public final class SimulatedCluster {
    /** Small enough that a few seconds of work reach checkpoints, recycled segments and snapshots. */
    public static final Limits SMALL = new Limits(256 << 10, 16, 8 << 20, Duration.ofSeconds(3), 16 << 10, 8 << 20);

    private static final long SLOWEST_BACKGROUND_TASK_NANOS = 5_000_000;

    private static final long SLOWEST_USUAL_SYNC_NANOS = 400_000;

    private static final int LONGEST_STALL_MILLIS = 300;

    private record Running(SimulatedProcess process, Stores stores) {}

    /** A process whose node has been started again elsewhere while it still ran, with the disk that it kept. */
    public record Twin(SimulatedProcess process, Stores stores, SimulatedDisk disk) {}

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final Limits limits;
    private final UnaryOperator<Machine> wrap;
    private final BiConsumer<SimulatedProcess, Stores> boot;
    private final Map<Integer, SimulatedDisk> disks = new HashMap<>();
    private final Map<Integer, Running> running = new HashMap<>();
    private final Map<Integer, Duration> syncDelays = new HashMap<>();

    /** @param boot wires up a node at each of its starts, and opens its stores */
    public SimulatedCluster(Simulation simulation, BiConsumer<SimulatedProcess, Stores> boot) {
        this(simulation, SMALL, boot);
    }

    public SimulatedCluster(Simulation simulation, Limits limits, BiConsumer<SimulatedProcess, Stores> boot) {
        this(simulation, limits, UnaryOperator.identity(), boot);
    }

    /** @param wrap may put something between the stores and their disk or network, such as a planted bug */
    public SimulatedCluster(
            Simulation simulation,
            Limits limits,
            UnaryOperator<Machine> wrap,
            BiConsumer<SimulatedProcess, Stores> boot) {
        this(simulation, simulation.network(), limits, wrap, boot);
    }

    /** @param network its own, if the simulation has another cluster */
    public SimulatedCluster(
            Simulation simulation,
            SimulatedNetwork network,
            Limits limits,
            UnaryOperator<Machine> wrap,
            BiConsumer<SimulatedProcess, Stores> boot) {
        this.wrap = wrap;
        this.network = network;
        this.simulation = simulation;
        this.limits = limits;
        this.boot = boot;
    }

    /** Starts a node on whatever its disk holds. */
    public void start(int node) {
        if (running.containsKey(node) && process(node).isAlive()) {
            throw new IllegalStateException("Node " + node + " is still running");
        }
        launch(node);
    }

    /** Starts a second process of a running node, on another disk. This class's other methods then mean the second. */
    public Twin startTwin(int node, SimulatedDisk otherDisk) {
        Twin first = new Twin(process(node), stores(node), disk(node));
        disks.put(node, otherDisk);
        launch(node);
        return first;
    }

    /** Kills the node's second process and discards its disk, which leaves the first. */
    public void revertTo(Twin first) {
        int node = first.process.node();
        kill(node);
        disks.put(node, first.disk);
        running.put(node, new Running(first.process, first.stores));
    }

    private void launch(int node) {
        SimulatedProcess process = simulation.start(node, network);
        SimulatedDisk disk = disk(node);
        disk.keepPower();
        Machine machine = new Machine(
                node,
                process.loop(),
                process.ticker(),
                process.network(),
                simulation.newRandom(),
                disk,
                new MemoryEngine(disk),
                name -> name.equals(Machine.SYNC_THREAD) ? syncThread(process) : backgroundThread(process));
        Stores stores;
        try {
            stores = new RaftStores(wrap.apply(machine), limits);
        } catch (StorageFailure refusal) {
            process.kill();
            throw refusal;
        }
        running.put(node, new Running(process, stores));
        boot.accept(process, stores);
    }

    /** Kills the process. What it wrote stays, synced or not. */
    public void kill(int node) {
        process(node).kill();
    }

    /** Kills the process and tears what it had not synced. */
    public void losePower(int node) {
        process(node).vanish();
        disk(node).losePower();
    }

    /** Cuts the power in the middle of a task: at the given write, sync, rename or delete from now. */
    public void losePowerAtChange(int node, int count) {
        disk(node).losePowerAtChange(count, process(node)::vanish);
    }

    /** Makes each sync of the node's log that begins from now on take this much longer. Its loop goes on meanwhile. */
    public void delaySyncs(int node, Duration delay) {
        syncDelays.put(node, delay);
    }

    public SimulatedDisk disk(int node) {
        return disks.computeIfAbsent(node, _ -> new SimulatedDisk(simulation.newRandom()));
    }

    /** The node's latest process, which may be dead. */
    public SimulatedProcess process(int node) {
        return latest(node).process;
    }

    public Stores stores(int node) {
        return latest(node).stores;
    }

    private Running latest(int node) {
        return Objects.requireNonNull(running.get(node), "The node has never been started");
    }

    /** The disk goes on with a sync while the process is paused. A process that dies first has not written the frame. */
    private Executor syncThread(SimulatedProcess process) {
        RandomGenerator random = simulation.newRandom();
        return task -> simulation.after(
                syncDelays.getOrDefault(process.node(), Duration.ZERO).toNanos()
                        + random.nextLong(SLOWEST_USUAL_SYNC_NANOS),
                () -> {
                    if (process.isAlive() && disk(process.node()).isAboutToFail() && random.nextBoolean()) {
                        process.runInStall(Duration.ofMillis(random.nextInt(1, LONGEST_STALL_MILLIS)), task);
                    } else if (process.isAlive()) {
                        task.run();
                    }
                });
    }

    /** Runs tasks in order, each a random while after it was given. */
    private Executor backgroundThread(SimulatedProcess process) {
        RandomGenerator random = simulation.newRandom();
        Queue<Runnable> tasks = new ArrayDeque<>();
        return task -> {
            tasks.add(task);
            process.loop()
                    .schedule(
                            Duration.ofNanos(random.nextLong(SLOWEST_BACKGROUND_TASK_NANOS)),
                            () -> tasks.remove().run());
        };
    }
}
