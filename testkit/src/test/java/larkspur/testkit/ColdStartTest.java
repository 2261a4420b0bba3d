package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;
import org.junit.jupiter.api.Test;

/** When a leader takes its group for one in which no replica stayed up. */
class ColdStartTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final int LATE = 1;

    private record Term(int node, boolean cold) {}

    private final Simulation simulation = new Simulation(1);
    private final History history = new History();
    private final List<Term> terms = new ArrayList<>();
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, Office.TINY, this::boot);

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

    private void boot(SimulatedProcess process, Stores stores) {
        stores.holdGates(process.node() == LATE);
        stores.place(new GroupId("test", 0), Assignment.founding(NODES), store -> {
            terms.add(new Term(process.node(), store.isColdStart()));
            return new Clerk(store, process.loop(), simulation.newRandom(), history, Duration.ofMillis(4));
        });
    }
}
