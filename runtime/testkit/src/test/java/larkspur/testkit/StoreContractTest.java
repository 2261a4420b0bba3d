package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.platform.Network;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.v1.Envelope;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sentences of {@link Store}'s Javadoc that random runs don't check. */
class StoreContractTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final Simulation simulation = new Simulation(1);
    private final List<String> events = new ArrayList<>();
    private Runnable onSealing = () -> {};
    private Store store;
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            (_, stores) -> stores.place(new GroupId("s", 0), Assignment.founding(NODES), led -> {
                store = led;
                return new Idler() {
                    @Override
                    public void sealing() {
                        onSealing.run();
                    }
                };
            }));

    @BeforeEach
    void start() {
        NODES.forEach(cluster::start);
        run(2000);
    }

    private void run(int millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    private long commitIndex() {
        return cluster.stores(0).status().getFirst().commitIndex();
    }

    @Test
    void aTicksWritesAndThoseOfSealingShareOneEntry() {
        long before = commitIndex();
        onSealing = () -> {
            store.put(KEY, KEY);
            store.whenCommitted(() -> events.add("sealing"));
        };
        store.insert(KEY, ByteString.EMPTY);
        store.whenConfirmed(() -> events.add("read"));
        assertThat(store.uncommittedBytes()).isEqualTo(KEY.size());
        run(1);
        assertThat(events).containsExactly("read", "sealing");
        assertThat(commitIndex()).isEqualTo(before + 1);
        assertThat(store.uncommittedBytes()).isZero();
    }

    @Test
    void aTickWithoutWritesSealsButAddsNoEntry() {
        long before = commitIndex();
        onSealing = () -> events.add("sealing");
        store.whenCommitted(() -> events.add("committed"));
        store.whenConfirmed(() -> events.add("confirmed"));
        assertThat(events).isEmpty();
        run(1);
        assertThat(events).containsExactly("sealing", "committed", "confirmed");
        assertThat(commitIndex()).isEqualTo(before);
    }

    @Test
    void anEntrySealedDuringAReadDoesNotWaitForAHeartbeat() {
        store.whenConfirmed(() -> {});
        simulation.runFor(Duration.ofNanos(100_000));
        store.put(KEY, KEY);
        store.whenCommitted(() -> events.add("committed"));
        run(2);
        assertThat(events).containsExactly("committed");
    }

    @Test
    void aCutOffLeaderConfirmsNothingAndItsWritesVanish() {
        Store cutOff = store;
        simulation.network().isolate(0);
        cutOff.whenConfirmed(() -> events.add("confirmed"));
        // More ticks than may be in flight.
        for (int tick = 0; tick < 600; tick++) {
            cutOff.put(KEY, KEY);
            cutOff.whenCommitted(() -> events.add("committed"));
            run(1);
        }
        run(2000);
        simulation.network().heal();
        run(2000);
        assertThat(cluster.stores(0).leadership(new GroupId("s", 0)).node()).isZero();
        assertThat(events).isEmpty();
        assertThat(store.get(KEY)).isNull();
        assertThatThrownBy(() -> cutOff.get(KEY)).hasMessageContaining("deposed");
    }

    @Test
    void aTaskThatThrowsHaltsTheLoop() {
        store.put(KEY, KEY);
        store.whenCommitted(() -> {
            throw new IllegalStateException("a bug");
        });
        assertThatThrownBy(() -> run(10)).hasMessage("a bug");
    }

    @Test
    void anUnknownWireVersionIsRefusedByName() {
        Envelope message = Envelope.newBuilder().setVersion(3).build();
        cluster.process(1).network().send(0, Network.Topic.REPLICATION, message);
        assertThatThrownBy(() -> run(10))
                .cause()
                .isInstanceOf(InvalidProtocolBufferException.class)
                .hasMessage("Node 1 speaks replication version 3, but this node only 2");
    }
}
