package larkspur.testkit;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;

/**
 * A whole cluster on one thread and a made-up clock, so that a seed decides everything that happens. Whatever a task throws
 * comes out of the call that is running the simulation.
 */
public final class Simulation {
    private record Event(long atNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNanos == other.atNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(atNanos, other.atNanos);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final long seed;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final SimulatedLoop loop;
    private final Map<Integer, Duration> ownTickPeriods = new HashMap<>();
    private Duration tickPeriod = Duration.ZERO;
    private long nowNanos;
    private long sequence;

    public Simulation(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this, random.split());
        this.loop = new SimulatedLoop(this, 0);
    }

    /** A generator of its own for one user, so that users don't disturb each other's draws. */
    public RandomGenerator newRandom() {
        return random.split();
    }

    public SimulatedNetwork network() {
        return network;
    }

    /** The wires of a second cluster, whose nodes have the same numbers as the first's and never reach them. */
    public SimulatedNetwork newNetwork() {
        return new SimulatedNetwork(this, random.split());
    }

    /** A loop outside every node, for clients and the test's own script. It tells the true time. */
    public Loop loop() {
        return loop;
    }

    /** Keeps that loop from sleeping, or lets it sleep again. */
    public void setSaturated(boolean saturated) {
        loop.setSaturated(saturated);
    }

    /** Makes every node's ticks this far apart, as load does on a real one. At first they are not apart at all. */
    public void setTickPeriod(Duration period) {
        tickPeriod = period;
    }

    public void setTickPeriod(int node, Duration period) {
        ownTickPeriods.put(node, period);
    }

    /** Starts a process on a node. At most one of its earlier processes may still run. */
    public SimulatedProcess start(int node) {
        return start(node, network);
    }

    SimulatedProcess start(int node, SimulatedNetwork wires) {
        // Each process counts from its own origin, as System.nanoTime does.
        return new SimulatedProcess(
                node,
                new SimulatedLoop(this, random.nextLong(-1L << 50, 1L << 50)),
                wires,
                () -> ownTickPeriods.getOrDefault(node, tickPeriod));
    }

    public void runFor(Duration time) {
        runWhile(() -> true, time);
    }

    /** Runs until the condition holds, which is tested after every task. Returns how long that took. */
    public Duration runUntil(BooleanSupplier condition, Duration limit) {
        long startNanos = nowNanos;
        if (runWhile(() -> !condition.getAsBoolean(), limit)) {
            throw new AssertionError("Still waiting after " + limit + " with seed " + seed);
        }
        return Duration.ofNanos(nowNanos - startNanos);
    }

    private boolean runWhile(BooleanSupplier condition, Duration limit) {
        long endNanos = nowNanos + limit.toNanos();
        while (condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.atNanos > endNanos) {
                nowNanos = endNanos;
                return true;
            }
            events.remove();
            nowNanos = next.atNanos;
            next.task.run();
        }
        return false;
    }

    long nowNanos() {
        return nowNanos;
    }

    void after(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), sequence++, task));
    }
}
