package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.platform.Network;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import org.junit.jupiter.api.Test;

class OversizedEntryTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final ByteString MEBIBYTE = ByteString.copyFrom(new byte[1 << 20]);

    private final List<String> events = new ArrayList<>();

    @Test
    void aLeaderDropsWritesThatNoFollowerCouldTakeAndTheGroupGoesOn() {
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(
                simulation,
                (_, stores) -> stores.place(new GroupId("test", 0), Assignment.founding(NODES), this::lead));
        NODES.forEach(cluster::start);

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(events.stream().distinct()).containsExactly("wrote too much", "committed without it");
    }

    private Store.Leader lead(Store store) {
        if (events.isEmpty()) {
            events.add("wrote too much");
            for (int row = 0; row < Network.MOST_MESSAGE_BYTES / MEBIBYTE.size(); row++) {
                store.put(Clerk.key(1, row), MEBIBYTE);
            }
            store.whenCommitted(() -> events.add("committed it"));
        } else {
            String outcome = store.get(Clerk.key(1, 0)) == null ? "committed without it" : "found it";
            store.put(Clerk.key(2, 0), ByteString.EMPTY);
            store.whenCommitted(() -> events.add(outcome));
        }
        return new Idler();
    }
}
