package larkspur.testkit;

import static java.util.Objects.requireNonNull;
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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group is held in the middle of a move from node 2 to node 3. Nodes 0 and 1 stay, and node 0 leads. */
class JointChangeTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final List<Integer> TARGET = List.of(0, 1, 3);
    private static final GroupId GROUP = new GroupId("test", 0);
    private static final Assignment MOVE = new Assignment(
            TARGET, TARGET, 1, Assignment.founding(List.of(0, 1, 2)).recorded(), false, false, (_, _) -> true, true);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, Office.TINY, this::tapped, this::boot);
    private final List<String> done = new ArrayList<>();
    private @Nullable Store store;
    private boolean held;
    private int leader;
    private int terms;

    @BeforeEach
    void beginTheMove() {
        ALL.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.stores(0).status().getFirst().members().getPairList())
                .containsExactly(0, 1);
        assertThat(leader).isZero();
    }

    @ParameterizedTest
    @CsvSource({"01, true", "023, true", "02, false", "03, false", "0, false"})
    void aWriteAndAReadNeedThePairOrAnyThree(String together, boolean suffice) {
        leaveOnly(together);
        requireNonNull(store).whenConfirmed(() -> done.add("read"));
        simulation.runFor(Duration.ofMillis(100));
        write();

        assertThat(done).isEqualTo(suffice ? List.of("read", "write") : List.of());
    }

    @Test
    void aLeadersOwnCopyCountsForThePairOnlyOnceItIsSynced() {
        leaveOnly("012");
        cluster.delaySyncs(0, Duration.ofMillis(400));
        write();
        assertThat(done).isEmpty();

        simulation.runFor(Duration.ofSeconds(1));
        assertThat(done).containsExactly("write");
    }

    @ParameterizedTest
    @CsvSource({"01, true", "023, true", "123, true", "02, false", "13, false", "23, false"})
    void soDoesAnElection(String together, boolean suffice) {
        leaveOnly("");
        simulation.runFor(Duration.ofSeconds(5));
        int before = terms;
        leaveOnly(together);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(terms > before).isEqualTo(suffice);
    }

    /** The other two can't show that the pair has forgotten nothing. */
    @Test
    void aRestartOfThePairIsAColdStart() {
        List.of(0, 1).forEach(cluster::kill);
        done.clear();
        List.of(0, 1).forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(done).contains("cold start");
    }

    private void write() {
        requireNonNull(store).put(ByteString.copyFromUtf8("row"), ByteString.copyFromUtf8("again"));
        store.whenCommitted(() -> done.add("write"));
        simulation.runFor(Duration.ofMillis(100));
    }

    private void leaveOnly(String nodes) {
        done.clear();
        simulation.network().heal();
        ALL.stream().filter(node -> !nodes.contains(node.toString())).forEach(simulation.network()::isolate);
    }

    private void boot(SimulatedProcess process, Stores stores) {
        stores.place(GROUP, MOVE, led -> {
            store = led;
            leader = process.node();
            terms++;
            if (led.isColdStart()) {
                done.add("cold start");
            }
            led.put(ByteString.copyFromUtf8("row"), ByteString.EMPTY);
            return new Idler();
        });
    }

    /** From the entry that promotes the learner on, no follower says that it has caught up, so no leader takes the next step. */
    private Machine tapped(Machine machine) {
        return machine.with(
                new Tap(machine.network(), (to, _, message) -> {
                    if (!(message instanceof Envelope envelope) || !envelope.hasRaft()) {
                        return message;
                    }
                    held |= to == 1
                            && envelope.getRaft().getAppend().getEntriesCount() > 0
                            && cluster.stores(machine.node())
                                            .status()
                                            .getFirst()
                                            .members()
                                            .getLearnersCount()
                                    > 0;
                    Envelope.Builder unwilling = envelope.toBuilder();
                    unwilling.getRaftBuilder().setCanLead(false);
                    return held ? unwilling.build() : message;
                }),
                machine.disk());
    }
}
