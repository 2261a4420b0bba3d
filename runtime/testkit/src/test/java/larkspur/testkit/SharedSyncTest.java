package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Machine;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes each lead one group, which is written to every millisecond, and tick a hundred times a second. */
class SharedSyncTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, SimulatedCluster.SMALL, this::countingSyncs, this::boot);
    private int syncs;
    private long slowestCommitNanos;

    @BeforeEach
    void start() {
        simulation.setTickPeriod(Duration.ofMillis(10));
        IntStream.range(0, 3).forEach(cluster::start);
        run(5000);
    }

    @Test
    void nodesInStepSyncOnceInAPeriodAsSoonAsTheLastBatchHasCome() {
        run(1000);

        assertThat(syncs).isBetween(3 * 90, 3 * 102);
        assertThat(Duration.ofNanos(slowestCommitNanos)).isPositive().isLessThan(Duration.ofMillis(1));
    }

    @Test
    void aNodeThatStandsStillIsWaitedForOnlyOnce() {
        cluster.process(2).pause();
        run(25);
        assertThat(Duration.ofNanos(slowestCommitNanos)).isLessThan(Duration.ofMillis(6));

        run(500);
        assertThat(Duration.ofNanos(slowestCommitNanos)).isPositive().isLessThan(Duration.ofMillis(1));
    }

    @Test
    void allNodesTakeTheLongestPeriodThatOneWantsForAsLongAsItDoes() {
        simulation.setTickPeriod(1, Duration.ofMillis(20));
        run(200);
        run(1000);
        assertThat(syncs).isBetween(3 * 45, 3 * 52);

        simulation.setTickPeriod(1, Duration.ofMillis(10));
        run(200);
        run(1000);
        assertThat(syncs).isBetween(3 * 90, 3 * 102);
    }

    private void run(int millis) {
        syncs = 0;
        slowestCommitNanos = 0;
        simulation.runFor(Duration.ofMillis(millis));
    }

    private Machine countingSyncs(Machine real) {
        return new Machine(
                real.node(),
                real.loop(),
                real.ticker(),
                real.network(),
                real.random(),
                real.disk(),
                real.engine(),
                name -> {
                    Executor thread = real.threads().apply(name);
                    return task -> {
                        syncs += name.equals(Machine.SYNC_THREAD) ? 1 : 0;
                        thread.execute(task);
                    };
                });
    }

    private void boot(SimulatedProcess process, Stores stores) {
        for (int group = 0; group < 3; group++) {
            stores.place(
                    new GroupId("test", group),
                    Assignment.founding(List.of(group, (group + 1) % 3, (group + 2) % 3)),
                    store -> new Writer(process, store));
        }
    }

    private final class Writer implements Store.Leader {
        private final SimulatedProcess process;
        private final Store store;
        private boolean deposed;

        Writer(SimulatedProcess process, Store store) {
            this.process = process;
            this.store = store;
            process.loop().execute(this::write);
        }

        private void write() {
            if (!deposed) {
                store.put(KEY, KEY);
                process.loop().schedule(Duration.ofMillis(1), this::write);
            }
        }

        @Override
        public void sealing() {
            long sealedNanos = process.loop().nanoTime();
            store.whenCommitted(() -> slowestCommitNanos =
                    Math.max(slowestCommitNanos, process.loop().nanoTime() - sealedNanos));
        }

        @Override
        public void deposed() {
            deposed = true;
        }
    }
}
