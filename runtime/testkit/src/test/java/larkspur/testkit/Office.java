package larkspur.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Limits;
import larkspur.replication.Machine;
import larkspur.replication.Stores;

/** A simulated cluster whose two stores are kept busy by {@link Clerk}s. */
final class Office {
    static final Duration PATIENCE = Duration.ofSeconds(60);
    static final Limits TINY = new Limits(64 << 10, 8, 400 << 10, Duration.ofSeconds(2), 8 << 10, 4 << 20);

    /** One term of one store. */
    record Shift(int node, int store, SimulatedProcess process, Clerk clerk) {
        boolean isOn() {
            return process.isAlive() && !clerk.isDeposed();
        }
    }

    final Simulation simulation;
    final SimulatedCluster cluster;
    final List<Integer> nodes;
    final List<History> histories = List.of(new History(), new History());
    final List<Shift> shifts = new ArrayList<>();

    /** Whether the map that nodes start with says that the stores have held data. */
    boolean started;

    /** Whether an operator gives a node that starts the word that it may go by one peer. */
    boolean trustsAnOnlyPeer = true;

    Office(long seed, int size, Limits limits) {
        this(seed, size, limits, UnaryOperator.identity());
    }

    Office(long seed, int size, Limits limits, UnaryOperator<Machine> wrap) {
        simulation = new Simulation(seed);
        nodes = IntStream.range(0, size).boxed().toList();
        cluster = new SimulatedCluster(simulation, limits, wrap, this::boot);
        nodes.forEach(cluster::start);
    }

    private void boot(SimulatedProcess process, Stores stores) {
        for (int shard = 0; shard < histories.size(); shard++) {
            int number = shard;
            // The second store is quiet, so that its few entries lie in old segments.
            Duration pace = Duration.ofMillis(number == 0 ? 4 : 150);
            Assignment assignment =
                    new Assignment(nodes, 0, Assignment.founding(nodes).recorded(), false, started);
            stores.place(new GroupId("test", number), assignment, store -> {
                Clerk clerk = new Clerk(store, process.loop(), simulation.newRandom(), histories.get(number), pace);
                shifts.add(new Shift(process.node(), number, process, clerk));
                return clerk;
            });
        }
        if (trustsAnOnlyPeer && nodes.size() == 2) {
            stores.trustSoleWitnesses();
        }
    }

    void run(double seconds) {
        simulation.runFor(Duration.ofMillis((long) (seconds * 1000)));
    }

    List<Stores.ReplicaStatus> status(int node) {
        return cluster.stores(node).status();
    }

    boolean isReady(int node) {
        return cluster.process(node).isAlive() && status(node).stream().allMatch(Stores.ReplicaStatus::ready);
    }

    Duration awaitReady(int node) {
        return simulation.runUntil(() -> isReady(node), PATIENCE);
    }

    /** Waits until the node serves both stores, and each has answered again. Its clerks have then checked all its rows. */
    void awaitLeader(int node) {
        simulation.runUntil(
                () -> shifts.stream()
                                .filter(shift -> shift.node == node && shift.isOn())
                                .count()
                        == histories.size(),
                PATIENCE);
        histories.forEach(this::awaitAnswer);
    }

    Duration awaitAnswer(History history) {
        int before = history.answers();
        return simulation.runUntil(() -> history.answers() > before, PATIENCE);
    }

    int answers() {
        return histories.stream().mapToInt(History::answers).sum();
    }

    /** Has each node lead in turn, which shows that each holds exactly the rows that were acknowledged. */
    void checkEveryReplica() {
        nodes.forEach(this::awaitReady);
        for (int node : nodes) {
            awaitLeader(node);
            cluster.stores(node).handOver(() -> {});
        }
    }
}
