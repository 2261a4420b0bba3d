package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Machine;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.replication.v1.Envelope;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes whose groups have been idle for a while. Node 0 leads them all. */
class QuiescenceTest {
    private static final int GROUPS = 10;
    private static final List<Integer> NODES = List.of(0, 1, 2);

    private final Simulation simulation = new Simulation(1);
    private final List<Store> terms = new ArrayList<>();
    private int raftMessages;
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, Office.TINY, this::tap, this::boot);

    @BeforeEach
    void fallAsleep() {
        NODES.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(20));
        terms.subList(0, terms.size() - 1).clear();
    }

    @Test
    void anIdleGroupSendsAHeartbeatEveryFourSecondsAndKeepsItsLeader() {
        raftMessages = 0;
        simulation.runFor(Duration.ofSeconds(40));
        assertThat(raftMessages).isLessThanOrEqualTo(GROUPS * 4 * 11);
        assertThat(terms).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 700, 1900, 3100, 3950})
    void aLeaderThatFreezesIsReplacedAsSoonAsABusyOne(int afterMillis) {
        simulation.runFor(Duration.ofMillis(afterMillis));
        cluster.process(0).pause();
        simulation.runFor(Duration.ofMillis(1400));
        assertThat(terms).hasSize(1 + GROUPS);
    }

    @Test
    void aShortPauseOfAnyNodeDeposesNobody() {
        for (int node : List.of(0, 1, 2, 0, 0, 0)) {
            cluster.process(node).pause();
            simulation.runFor(Duration.ofMillis(700));
            cluster.process(node).resume();
            simulation.runFor(Duration.ofMillis(400));
        }
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(terms).hasSize(1);
    }

    @Test
    void aLeaderThatIsCutOffStepsDown() {
        simulation.network().isolate(0);
        simulation.runFor(Duration.ofMillis(1500));
        assertThat(cluster.stores(0).status()).allMatch(replica -> replica.leadership() == null);
    }

    @Test
    void aNodeThatStopsHandsItsGroupsOn() {
        cluster.stores(0).handOver(() -> cluster.process(0).pause());
        simulation.runFor(Duration.ofMillis(300));
        assertThat(terms).hasSize(1 + GROUPS);
    }

    @Test
    void anEntryThatIsLostIsSentAgainAtOnce() {
        List<Boolean> committed = new ArrayList<>();
        simulation.network().isolate(0);
        cluster.process(0).loop().execute(() -> {
            terms.getLast().put(ByteString.copyFromUtf8("key"), ByteString.EMPTY);
            terms.getLast().whenCommitted(() -> committed.add(true));
        });
        simulation.runFor(Duration.ofMillis(50));
        simulation.network().heal();
        simulation.runFor(Duration.ofMillis(300));
        assertThat(committed).hasSize(1);
    }

    private Machine tap(Machine machine) {
        return machine.with(
                new Tap(machine.network(), (_, _, message) -> {
                    raftMessages += message instanceof Envelope envelope && envelope.hasRaft() ? 1 : 0;
                    return message;
                }),
                machine.disk());
    }

    private void boot(SimulatedProcess process, Stores stores) {
        for (int shard = 0; shard < GROUPS; shard++) {
            stores.place(new GroupId("test", shard), Assignment.founding(NODES), store -> {
                terms.add(store);
                return new Idler();
            });
        }
    }
}
