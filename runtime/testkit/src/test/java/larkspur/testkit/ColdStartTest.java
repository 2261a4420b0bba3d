package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Limits;
import larkspur.replication.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a leader takes its group for one in which too few replicas stayed up. */
class ColdStartTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final int LATE = 1;
    private static final Limits LONG_LOG = new Limits(1 << 20, 32, 64 << 20, Duration.ofSeconds(30), 1 << 16, 1);

    private record Term(int node, boolean cold) {}

    private final Simulation simulation = new Simulation(1);
    private final History history = new History();
    private final List<Term> terms = new ArrayList<>();
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, LONG_LOG, this::boot);
    /** A clerk would object to the writes that a restore has lost. */
    private boolean writing = true;

    @Test
    void aReplicaWhoseGateOpenedAfterTheFirstElectionHasStayedUpToo() {
        NODES.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(terms).containsExactly(new Term(0, true));
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(3));

        // Node 2 falls behind, so that only the late one can win.
        simulation.network().isolate(2);
        simulation.runFor(Duration.ofMillis(200));
        cluster.kill(0);
        simulation.network().heal();
        simulation.runUntil(() -> terms.size() > 1, Office.PATIENCE);

        assertThat(terms.get(1)).isEqualTo(new Term(LATE, false));
    }

    @Test
    void aReplicaThatHadNotCaughtUpWhenItsPeersWereRestoredVouchesForNothing() {
        NODES.forEach(cluster::start);
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(3));
        List<SimulatedDisk> copies =
                NODES.stream().map(node -> cluster.disk(node).backUp()).toList();
        long copied = commitIndexOf(0);
        simulation.runFor(Duration.ofSeconds(20));

        restore(2, copies);
        simulation.runUntil(() -> commitIndexOf(2) > copied + 10, Office.PATIENCE);
        simulation.network().isolate(2);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(cluster.stores(2).status().getFirst().ready()).isFalse();
        restorePeersAndAwaitALeader(copies);

        assertThat(terms.getFirst().cold()).isTrue();
    }

    @Test
    void aReplicaThatWasCutOffBeforeItsPeersWereRestoredVouchesForNothing() {
        NODES.forEach(cluster::start);
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(3));
        List<SimulatedDisk> copies =
                NODES.stream().map(node -> cluster.disk(node).backUp()).toList();
        simulation.runFor(Duration.ofSeconds(1));
        simulation.network().isolate(2);
        simulation.runFor(Duration.ofSeconds(3));

        restorePeersAndAwaitALeader(copies);

        assertThat(terms.getFirst().cold()).isTrue();
    }

    /** It wakes in its old term, which its peers have also gone back to. It need not even hear from both. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatSleptThroughItsPeersRestoreStartsCold(boolean hearsBoth) {
        NODES.forEach(cluster::start);
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(terms.getLast().node()).isZero();
        terms.clear();
        List<SimulatedDisk> copies =
                NODES.stream().map(node -> cluster.disk(node).backUp()).toList();
        simulation.network().isolate(0);
        cluster.process(0).pause();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(terms).hasSize(1);

        restore(2, copies);
        restore(LATE, copies);
        cluster.stores(LATE).holdGates(false);
        terms.clear();
        writing = false;
        simulation.network().heal();
        if (!hearsBoth) {
            simulation.network().cut(0, 2);
        }
        cluster.process(0).resume();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(terms).first().extracting(Term::cold).isEqualTo(true);
    }

    @Test
    void aRollingRestartIsNoColdStart() {
        NODES.forEach(cluster::start);
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(3));
        terms.clear();
        for (int node : List.of(1, 2, 0, 2, 1, 0)) {
            cluster.kill(node);
            cluster.start(node);
            cluster.stores(node).holdGates(false);
            simulation.runUntil(() -> cluster.stores(node).status().getFirst().ready(), Office.PATIENCE);
        }
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(terms).isNotEmpty().noneMatch(Term::cold);
    }

    @Test
    void aGateThatOpensAfterTheColdStartCausesNoSecondOne() {
        restartTwoUntilColdStart();
        simulation.runFor(Duration.ofMillis(130));

        // Only the late one's vote can elect the next leader.
        simulation.network().cut(0, 2);
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(terms).filteredOn(Term::cold).hasSize(1);
    }

    /** The next leader has stayed up, and knows of the cold start only by its rows. */
    @Test
    void aReplicaThatMissedTheColdStartCausesNoSecondOneAtALaterFailover() {
        restartTwoUntilColdStart();
        simulation.network().isolate(LATE);
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(5));
        terms.clear();

        cluster.kill(0);
        simulation.network().heal();
        simulation.runUntil(() -> !terms.isEmpty(), Office.PATIENCE);

        assertThat(terms).containsExactly(new Term(2, false));
    }

    @Test
    void aColdStartSettlesNoRestoreThatFollowsIt() {
        restartTwoUntilColdStart();
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(5));
        List<SimulatedDisk> copies =
                NODES.stream().map(node -> cluster.disk(node).backUp()).toList();
        simulation.network().isolate(2);
        simulation.runFor(Duration.ofSeconds(3));

        restorePeersAndAwaitALeader(copies);

        assertThat(terms.getFirst().cold()).isTrue();
    }

    /** Leaves the late one's gate held. */
    private void restartTwoUntilColdStart() {
        NODES.forEach(cluster::start);
        cluster.stores(LATE).holdGates(false);
        simulation.runFor(Duration.ofSeconds(3));
        terms.clear();
        List.of(0, LATE).forEach(cluster::kill);
        List.of(0, LATE).forEach(cluster::start);
        simulation.runUntil(() -> !terms.isEmpty(), Office.PATIENCE);
    }

    private void restorePeersAndAwaitALeader(List<SimulatedDisk> copies) {
        restore(0, copies);
        restore(LATE, copies);
        cluster.stores(LATE).holdGates(false);
        terms.clear();
        writing = false;
        simulation.network().heal();
        simulation.runUntil(() -> !terms.isEmpty(), Office.PATIENCE);
    }

    private void restore(int node, List<SimulatedDisk> copies) {
        cluster.kill(node);
        cluster.disk(node).restore(copies.get(node));
        cluster.start(node);
    }

    private long commitIndexOf(int node) {
        return cluster.stores(node).status().getFirst().commitIndex();
    }

    private void boot(SimulatedProcess process, Stores stores) {
        stores.holdGates(process.node() == LATE);
        stores.place(new GroupId("test", 0), Assignment.founding(NODES), store -> {
            terms.add(new Term(process.node(), store.isColdStart()));
            return !writing
                    ? new Idler()
                    : new Clerk(store, process.loop(), simulation.newRandom(), history, Duration.ofMillis(4));
        });
    }
}
