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
import larkspur.replication.v1.Raft;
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
    private static final int LEARNER = 3;
    private static final GroupId GROUP = new GroupId("test", 0);
    private static final ByteString KEY = Clerk.key(1, 1);
    private static final ByteString VALUE = ByteString.copyFromUtf8("written");

    private final Simulation simulation = new Simulation(1);
    private final List<Store> terms = new ArrayList<>();
    private final List<Integer> nodes = new ArrayList<>(NODES);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, SimulatedCluster.SMALL, this::tapped, (_, stores) -> place(stores));
    private Assignment assignment = Assignment.founding(NODES);
    /** By the node that an append is for. */
    private BiPredicate<Integer, Raft.Append> lost = (_, _) -> false;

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

    /**
     * The leader's disk goes back to before the write, and gets it again from a follower, whose disk is then lost. The write fills an
     * append, so the log once more ends in the term of the old disk's mark.
     */
    @Test
    void alsoIfItsLeaderHadToGetItBack() {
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
        List<SimulatedDisk> copies = backUp();
        cluster.disk(1).wipe();
        ByteString since = readAfterStart();

        assertThat(readAfterRestore(copies)).isEqualTo(since);
    }

    @Test
    @ExpectedToFail(value = "the log ends in a later term than the mark's", withExceptions = AssertionError.class)
    void andWithOneThatWentOnAfterTheLeaderWasCutOffTwice() {
        simulation.network().isolate(LEADER);
        simulation.network().isolate(2);
        terms.getLast().put(KEY, VALUE);
        simulation.runFor(Duration.ofSeconds(5));
        lost = (_, _) -> true;
        simulation.network().heal();
        simulation.network().isolate(2);
        simulation.runUntil(() -> cluster.stores(LEADER).leadership(GROUP) != null, Office.PATIENCE);
        simulation.runFor(Duration.ofMillis(10));
        simulation.network().heal();
        simulation.network().isolate(LEADER);
        lost = (_, _) -> false;

        assertThatARestoreAgreesWithTheOthers();
    }

    /** The learner's log says that it votes, so a start waits for that log. The two other voters have never heard of it. */
    @Test
    void andWithOneThatWentOnWithoutALeaderAndTheLearnerThatItHadJustPromoted() {
        terms.getLast().put(Clerk.key(2, 2), VALUE);
        simulation.runFor(Duration.ofSeconds(1));
        nodes.add(LEARNER);
        assignment = new Assignment(List.of(LEADER, 1, LEARNER), 1, assignment.recorded());
        cluster.start(LEARNER);
        NODES.forEach(node -> place(cluster.stores(node)));
        simulation.runUntil(
                () -> cluster.stores(LEADER).status().getFirst().members().getLearnersCount() > 0, Office.PATIENCE);
        for (int behind : List.of(1, 2)) {
            simulation.network().cut(LEADER, behind);
            simulation.network().cut(LEARNER, behind);
        }
        AtomicBoolean promoted = new AtomicBoolean();
        lost = (to, append) -> {
            promoted.compareAndSet(false, to == 1 && append.getEntriesCount() > 0);
            return false;
        };
        simulation.runUntil(promoted::get, Office.PATIENCE);
        terms.getLast().put(KEY, VALUE);
        simulation.runFor(Duration.ofMillis(10));

        assertThatARestoreAgreesWithTheOthers();
    }

    private void assertThatARestoreAgreesWithTheOthers() {
        List<SimulatedDisk> copies = backUp();
        ByteString since = readInTheNextTerm();

        assertThat(readAfterRestore(copies)).isEqualTo(since);
    }

    private List<SimulatedDisk> backUp() {
        return nodes.stream().map(node -> cluster.disk(node).backUp()).toList();
    }

    private @Nullable ByteString readAfterRestore(List<SimulatedDisk> copies) {
        nodes.forEach(cluster::kill);
        nodes.forEach(node -> cluster.disk(node).restore(copies.get(node)));
        return readAfterStart();
    }

    private @Nullable ByteString readAfterStart() {
        simulation.network().heal();
        nodes.forEach(cluster::start);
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
