package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a start of all nodes makes of a write that only its leader's disk has. */
class CommitMarkTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final int LEADER = 0;
    private static final ByteString KEY = Clerk.key(1, 1);
    private static final ByteString VALUE = ByteString.copyFromUtf8("written");

    private final Simulation simulation = new Simulation(1);
    private final List<Store> terms = new ArrayList<>();
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, this::boot);

    @BeforeEach
    void start() {
        NODES.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(terms).hasSize(1);
    }

    @Test
    void oneThatNeverLeftItsLeaderIsDropped() {
        assertThatAWriteOfTheLeaderAloneIsDropped();
    }

    private void assertThatAWriteOfTheLeaderAloneIsDropped() {
        simulation.network().isolate(LEADER);
        terms.getLast().put(KEY, VALUE);
        simulation.runFor(Duration.ofMillis(10));
        NODES.forEach(cluster::kill);

        assertThat(readAfterStart()).isNull();
        NODES.forEach(cluster::kill);
        assertThat(readAfterStart()).isNull();
    }

    /** Every start finds the damage again, until its segment is recycled. */
    @Test
    void alsoIfItsLogWasDamagedEarlier() {
        cluster.kill(LEADER);
        SimulatedDisk disk = cluster.disk(LEADER);
        disk.flipBit("log/000000000001.log", 2 * 512 + 20);
        cluster.start(LEADER);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.stores(LEADER).status().getFirst().leadership().node())
                .isEqualTo(LEADER);

        assertThatAWriteOfTheLeaderAloneIsDropped();
    }

    /** The power fails at the very moment of the answer, and the follower that had the write goes back to before it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatWasAnsweredIsKept(boolean wiped) {
        SimulatedDisk before = cluster.disk(1).backUp();
        simulation.network().isolate(2);
        List<SimulatedDisk> atTheAnswer = new ArrayList<>();
        terms.getLast().put(KEY, VALUE);
        terms.getLast().whenCommitted(() -> atTheAnswer.add(cluster.disk(LEADER).backUp()));
        simulation.runUntil(() -> !atTheAnswer.isEmpty(), Office.PATIENCE);
        NODES.forEach(cluster::kill);
        cluster.disk(LEADER).restore(atTheAnswer.getFirst());
        cluster.disk(1).restore(before);
        if (wiped) {
            cluster.disk(1).wipe();
        }

        assertThat(readAfterStart()).isEqualTo(VALUE);
    }

    @Test
    void soIsOneThatAFollowerHasThoughItsLeaderNeverHeardSo() {
        simulation.network().isolate(2);
        simulation.network().cut(1, LEADER);
        AtomicBoolean answered = new AtomicBoolean();
        terms.getLast().put(KEY, VALUE);
        terms.getLast().whenCommitted(() -> answered.set(true));
        simulation.runFor(Duration.ofMillis(10));
        NODES.forEach(cluster::kill);

        assertThat(answered).isFalse();
        assertThat(readAfterStart()).isEqualTo(VALUE);
    }

    @Test
    @ExpectedToFail(value = "on two disks of the copy it may have been answered", withExceptions = AssertionError.class)
    void aRestoreAgreesWithAGroupThatLostThatFollowersDisk() {
        simulation.network().isolate(2);
        simulation.network().cut(1, LEADER);
        terms.getLast().put(KEY, VALUE);
        simulation.runFor(Duration.ofMillis(10));
        NODES.forEach(cluster::kill);
        List<SimulatedDisk> copies =
                NODES.stream().map(node -> cluster.disk(node).backUp()).toList();
        cluster.disk(1).wipe();
        ByteString since = readAfterStart();
        NODES.forEach(cluster::kill);
        NODES.forEach(node -> cluster.disk(node).restore(copies.get(node)));

        assertThat(readAfterStart()).isEqualTo(since);
    }

    private @Nullable ByteString readAfterStart() {
        terms.clear();
        simulation.network().heal();
        NODES.forEach(cluster::start);
        simulation.runUntil(() -> !terms.isEmpty(), Office.PATIENCE);
        return terms.getLast().get(KEY);
    }

    private void boot(SimulatedProcess process, Stores stores) {
        stores.place(new GroupId("test", 0), Assignment.founding(NODES), store -> {
            terms.add(store);
            return new Idler();
        });
    }
}
