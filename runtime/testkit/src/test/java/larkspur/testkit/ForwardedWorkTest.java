package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.v1.Endorsement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The two ways in which a leader spares a forwarded request its tick: an early seal, and a follower's endorsement. */
class ForwardedWorkTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final GroupId GROUP = new GroupId("s", 0);
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final Simulation simulation = new Simulation(1);
    private final List<String> events = new ArrayList<>();
    private Store store;
    private boolean writesAtSeal;
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            (_, stores) -> stores.place(GROUP, Assignment.founding(NODES), led -> {
                store = led;
                return new Idler() {
                    @Override
                    public void sealing() {
                        if (writesAtSeal) {
                            led.put(KEY, KEY);
                        }
                    }
                };
            }));

    @BeforeEach
    void start() {
        NODES.forEach(cluster::start);
        run(2000);
    }

    @Test
    void oneHurriedRoundIsSentBetweenTwoTicks() {
        beginLongTick();
        writeInAHurry("first");
        writeInAHurry("second");
        assertThat(events).containsExactly("first");

        run(40);
        assertThat(events).containsExactly("first", "second");
    }

    @Test
    void oneHurriedRoundIsSentBetweenTwoTicksForWritesThatAreMadeOnlyAtTheSeal() {
        beginLongTick();
        writesAtSeal = true;
        for (String name : List.of("first", "second")) {
            store.whenCommitted(() -> {});
            store.whenCommitted(() -> events.add(name));
            store.hurry();
            run(3);
        }
        assertThat(events).containsExactly("first");
    }

    @Test
    void hurriedWorkThatNeedsNoRoundSendsNothingAndNeverWaits() {
        beginLongTick();
        long packets = simulation.network().packetsSent();
        for (int read = 1; read <= 3; read++) {
            store.whenCommitted(() -> events.add("read"));
            store.hurry();
            simulation.runFor(Duration.ofNanos(1));
            assertThat(events).hasSize(read);
        }
        assertThat(simulation.network().packetsSent()).isEqualTo(packets);
    }

    @Test
    void aFollowerEndorsesOnlyItsLeader() {
        assertThat(cluster.stores(1).endorse(GROUP, 2)).isNull();
        assertThat(confirms(cluster.stores(1).endorse(GROUP, 0))).isTrue();
    }

    @Test
    void aDeposedLeaderIsNotEndorsed() {
        cluster.process(0).pause();
        run(3000);

        assertThat(cluster.stores(1).endorse(GROUP, 0)).isNull();
        assertThat(cluster.stores(2).endorse(GROUP, 0)).isNull();
    }

    @Test
    void anEndorsementOfAnotherTermDoesNotCount() {
        Endorsement given = cluster.stores(1).endorse(GROUP, 0);

        assertThat(confirms(given.toBuilder().setTerm(given.getTerm() + 1).build()))
                .isFalse();
    }

    @Test
    void anEndorsementFromBeforeTheFollowersRestartDoesNotCount() {
        Endorsement given = cluster.stores(1).endorse(GROUP, 0);
        cluster.kill(1);
        cluster.start(1);
        run(1000);

        assertThat(confirms(given)).isFalse();
        assertThat(confirms(cluster.stores(1).endorse(GROUP, 0))).isTrue();
    }

    private boolean confirms(Endorsement endorsement) {
        return cluster.stores(0).isConfirmedBy(GROUP, 1, endorsement);
    }

    private void beginLongTick() {
        simulation.setTickPeriod(Duration.ofMillis(40));
        store.whenCommitted(() -> {});
        run(3);
    }

    private void writeInAHurry(String name) {
        store.put(KEY, KEY);
        store.whenCommitted(() -> events.add(name));
        store.hurry();
        run(3);
    }

    private void run(int millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }
}
