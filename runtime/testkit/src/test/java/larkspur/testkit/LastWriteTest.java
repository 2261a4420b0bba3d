package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Machine;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.LogPosition;
import larkspur.replication.v1.Raft;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a start of all nodes makes of a group's last write, and where it says that write is. */
class LastWriteTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final int LEADER = 0;
    private static final GroupId GROUP = new GroupId("test", 0);
    private static final ByteString KEY = Clerk.key(1, 1);
    private static final ByteString VALUE = ByteString.copyFromUtf8("written");

    private final Simulation simulation = new Simulation(1);
    private final List<Store> terms = new ArrayList<>();
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, SimulatedCluster.SMALL, this::tapped, (_, stores) -> place(stores));
    private final Assignment assignment = Assignment.founding(NODES);
    /** By the node that an append is for. */
    private BiPredicate<Integer, Raft.Append> lost = (_, _) -> false;

    @BeforeEach
    void start() {
        NODES.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(terms).hasSize(1);
    }

    /** The power fails at the very moment of the answer, and the follower that had the write goes back to before it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAnsweredWriteIsKeptThoughOnlyItsLeaderStillHasIt(boolean wiped) {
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

    /**
     * The leader's disk goes back to before the write, and gets it again from a follower, whose disk is then lost.
     */
    @Test
    void anAnsweredWriteIsKeptThoughItsLeaderHadToGetItBack() {
        ByteString large = ByteString.copyFrom(new byte[600 << 10]);
        SimulatedDisk before = cluster.disk(LEADER).backUp();
        simulation.network().cut(1, 2);
        lost = (to, append) -> to == 2
                || (append.getEntriesCount() > 0
                        && append.getEntriesList().getLast().getEffects().isEmpty());
        AtomicBoolean answered = new AtomicBoolean();
        terms.getLast().put(KEY, large);
        terms.getLast().whenCommitted(() -> answered.set(true));
        simulation.runUntil(answered::get, Office.PATIENCE);
        cluster.kill(LEADER);
        cluster.disk(LEADER).restore(before);
        cluster.start(LEADER);
        simulation.runUntil(() -> cluster.stores(LEADER).status().getFirst().ready(), Office.PATIENCE);
        NODES.forEach(cluster::kill);
        cluster.disk(1).wipe();
        lost = (_, _) -> false;

        assertThat(readAfterStart()).isEqualTo(large);
    }

    @Test
    void aWriteThatAFollowerHasIsKeptThoughItsLeaderNeverHeardSo() {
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
    void theLastWritesPositionMovesOnlyOnceItHasCommitted() {
        Store store = terms.getLast();
        assertThat(store.lastWrite().getIndex()).isZero();
        store.put(KEY, VALUE);
        simulation.runFor(Duration.ofSeconds(1));
        LogPosition first = cluster.stores(LEADER).committed(GROUP);
        assertThat(store.lastWrite()).isEqualTo(first);

        simulation.network().isolate(LEADER);
        store.put(KEY, VALUE);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(store.lastWrite()).isEqualTo(first);
    }

    @Test
    void theLastWritesPositionOutlastsTermsThatWriteNothingAndTheirCheckpoints() {
        terms.getLast().put(KEY, VALUE);
        simulation.runFor(Duration.ofSeconds(1));
        LogPosition written = cluster.stores(LEADER).committed(GROUP);
        for (int start = 0; start < 2; start++) {
            NODES.forEach(cluster::kill);
            assertThat(readAfterStart()).isEqualTo(VALUE);
            simulation.runFor(Duration.ofMinutes(2));
        }
        assertThat(cluster.stores(LEADER).status().getFirst().checkpointIndex()).isGreaterThan(written.getIndex());
        assertThat(terms.getLast().lastWrite()).isEqualTo(written);
    }

    private @Nullable ByteString readAfterStart() {
        simulation.network().heal();
        NODES.forEach(cluster::start);
        return readInTheNextTerm();
    }

    private @Nullable ByteString readInTheNextTerm() {
        terms.clear();
        simulation.runUntil(() -> !terms.isEmpty(), Office.PATIENCE);
        return terms.getLast().get(KEY);
    }

    private Machine tapped(Machine machine) {
        Tap.Filter filter = (to, _, message) -> message instanceof Envelope envelope
                        && envelope.getRaft().hasAppend()
                        && lost.test(to, envelope.getRaft().getAppend())
                ? null
                : message;
        return machine.with(new Tap(machine.network(), filter), machine.disk());
    }

    private void place(Stores stores) {
        stores.place(GROUP, assignment, store -> {
            terms.add(store);
            return new Idler();
        });
    }
}
