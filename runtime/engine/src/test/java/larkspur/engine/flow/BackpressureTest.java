package larkspur.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;

class BackpressureTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    /** So many that each may have only a few kilobytes uncommitted. */
    private static final int GROUPS_LED = 1024;

    private final Simulation simulation = new Simulation(1);
    private final List<Term> terms = new ArrayList<>();
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            (process, stores) -> stores.place(new GroupId("test", 0), Assignment.founding(NODES), store -> {
                terms.add(new Term(process.node(), store));
                return terms.getLast();
            }));

    /** A request that pauses comes back by a timer, which outlasts the term. A store that is used then halts its node. */
    @Test
    void workIsDroppedAfterATermThatEndedWithTooMuchUncommitted() {
        NODES.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(10));
        Term term = terms.getLast();
        simulation.network().isolate(term.node);
        onLoopOf(term, () -> term.store.put(ByteString.copyFromUtf8("key"), ByteString.copyFrom(new byte[64 << 10])));
        simulation.runUntil(() -> !term.isCurrent, Duration.ofMinutes(1));
        List<String> done = new ArrayList<>();

        onLoopOf(term, () -> {
            term.backpressure.whenRoom(() -> done.add("the work"));
            done.add("the timer");
        });

        assertThat(term.backpressure.isFlowing()).isFalse();
        assertThat(done).containsExactly("the timer");
    }

    private void onLoopOf(Term term, Runnable task) {
        cluster.process(term.node).loop().execute(task);
        simulation.runFor(Duration.ofMillis(100));
    }

    private static final class Term implements Store.Leader {
        final int node;
        final Store store;
        final Backpressure backpressure;
        boolean isCurrent = true;

        Term(int node, Store store) {
            this.node = node;
            this.store = store;
            backpressure = new Backpressure(store, () -> isCurrent, () -> 0, () -> GROUPS_LED, 1);
        }

        @Override
        public void sealing() {}

        @Override
        public void deposed() {
            isCurrent = false;
        }
    }
}
