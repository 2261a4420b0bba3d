package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Machine;
import larkspur.replication.Stores;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.Membership;
import larkspur.storage.Effects;
import larkspur.storage.Key;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 2 has been cut off from nodes 0 and 1, and node 3 stands in for it. No map hears of that change, or of any later one. */
class AbsentVoterTest {
    private static final int AWAY = 2;
    private static final int STAND_IN = 3;
    private static final List<Integer> ALL = List.of(0, 1, AWAY, STAND_IN);
    private static final List<Integer> HOME = List.of(0, 1, AWAY);
    private static final GroupId GROUP = new GroupId("test", 0);
    private static final Key MEMBERS_ROW = Key.of(ByteString.copyFrom(new byte[] {0}));

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, Office.TINY, this::tapped, this::boot);
    private final History history = new History();
    /** These never say that they have caught up, so the members stay as they are. */
    private final Set<Integer> lagging = new HashSet<>();

    /** No change of members reaches these. */
    private final Set<Integer> missesChanges = new HashSet<>();

    private final Set<Integer> missesAnswers = new HashSet<>();

    private Assignment assignment = Assignment.founding(HOME);

    @BeforeEach
    void giveAStandIn() {
        ALL.forEach(cluster::start);
        assertThat(goesOn()).isTrue();
        leaveOnly(0, 1, STAND_IN);
        aim(List.of(0, 1, STAND_IN), HOME);
        assertThat(goesOn()).isTrue();
        assertThat(members().getLearnersList()).containsExactly(STAND_IN);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void itMakesAMajorityWithEitherVoter(int survivor) {
        leaveOnly(survivor, AWAY, STAND_IN);

        assertThat(goesOn()).isTrue();
        assertThat(cluster.stores(survivor).status().getFirst().members().getVotersList())
                .containsExactlyInAnyOrderElementsOf(HOME);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void soItDoesWhileItCatchesUpAsTheLearner(int survivor) {
        lagging.add(AWAY);
        leaveOnly(0, 1, AWAY);
        aim(HOME, HOME);
        assertThat(goesOn()).isTrue();
        assertThat(members().getLearnersList()).containsExactly(AWAY);

        leaveOnly(survivor, AWAY);
        assertThat(goesOn()).isTrue();
    }

    @Test
    void soItDoesIfOnlyItHasHeardThatItIsTheLearner() {
        lagging.add(AWAY);
        leaveOnly(ALL.toArray(Integer[]::new));
        missesChanges.add(1);
        aim(HOME, HOME);
        assertThat(goesOn()).isFalse();

        leaveOnly(1, AWAY, STAND_IN);
        missesChanges.clear();

        assertThat(goesOn()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A stand-in that has not passed its gate records nothing",
            withExceptions = KnownFailure.class)
    void soItDoesIfTheOtherVoterDiesBeforeTheStandInHasHeardFromIt() {
        leaveOnly(0, 1, AWAY);
        aim(HOME, HOME);
        assertThat(goesOn()).isTrue();
        leaveOnly(0, 1, STAND_IN);
        simulation.network().cut(1, STAND_IN);
        cluster.kill(STAND_IN);
        cluster.disk(STAND_IN).wipe();
        cluster.start(STAND_IN);
        simulation.runFor(Duration.ofSeconds(3));
        missesChanges.add(1);
        aim(List.of(0, 1, STAND_IN), HOME);
        simulation.runFor(Duration.ofSeconds(4));

        leaveOnly(0, AWAY, STAND_IN);
        boolean open = goesOn();
        KnownFailure.of(() -> assertThat(open).isTrue());
    }

    /** The other voter and the stand-in would let a start pass that has forgotten what these two commit. */
    @Test
    void itDoesNotCountBehindTheStandInsBack() {
        leaveOnly(0, AWAY);

        assertThat(goesOn()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStartOnAnOldDiskAsksItOnceItHasCounted(boolean standInRestarts) {
        SimulatedDisk old = cluster.disk(0).backUp();
        lagging.add(AWAY);
        leaveOnly(0, AWAY, STAND_IN);
        assertThat(goesOn()).isTrue();

        cluster.kill(0);
        cluster.disk(0).restore(old);
        leaveOnly(0, 1, STAND_IN);
        if (standInRestarts) {
            cluster.losePower(STAND_IN);
            cluster.start(STAND_IN);
        }
        cluster.start(0);
        assertThat(goesOn()).isFalse();
        assertThat(cluster.stores(0).status().getFirst().waitingFor()).containsExactly(AWAY);

        lagging.clear();
        leaveOnly(0, 1, AWAY, STAND_IN);
        assertThat(goesOn()).isTrue();
    }

    /** The stand-in that answers might have been replaced by one that has recorded a return. */
    @Test
    void aStartAsksItWhileTheOtherVoterKnowsNothingOfTheStandIn() {
        List.of(0, 1).forEach(cluster::kill);
        cluster.disk(1).wipe();
        missesAnswers.add(1);
        List.of(0, 1).forEach(cluster::start);
        assertThat(goesOn()).isFalse();
        assertThat(cluster.stores(0).status().getFirst().waitingFor()).containsExactly(AWAY);

        missesAnswers.clear();
        assertThat(goesOn()).isTrue();
    }

    @Test
    void theStandInAnswersForItAgainIfItFallsSilentAgain() {
        lagging.add(AWAY);
        leaveOnly(0, AWAY, STAND_IN);
        assertThat(goesOn()).isTrue();
        leaveOnly(0, 1, STAND_IN);
        assertThat(goesOn()).isTrue();

        cluster.kill(0);
        cluster.start(0);
        assertThat(goesOn()).isTrue();
    }

    @Test
    void aStandInThatTakesItsPlaceForGoodVotesOnlyOnceItIsStruckOut() {
        lagging.add(STAND_IN);
        aim(List.of(0, 1, STAND_IN), List.of(0, 1, STAND_IN));
        assertThat(goesOn()).isTrue();
        assertThat(members().hasAway()).isFalse();

        lagging.clear();
        assertThat(goesOn()).isTrue();
        assertThat(members().getVotersList()).containsExactly(0, 1, STAND_IN);
    }

    private Membership members() {
        return cluster.stores(0).status().getFirst().members();
    }

    /** Each leader's clerk also checks that no acknowledged write is missing. */
    private boolean goesOn() {
        simulation.runFor(Duration.ofSeconds(6));
        int before = history.answers();
        simulation.runFor(Duration.ofSeconds(1));
        return history.answers() > before;
    }

    private void leaveOnly(Integer... nodes) {
        simulation.network().heal();
        ALL.stream().filter(node -> !List.of(nodes).contains(node)).forEach(simulation.network()::isolate);
    }

    private void aim(List<Integer> target, List<Integer> home) {
        assignment = new Assignment(
                target, home, assignment.plan() + 1, assignment.recorded(), false, false, (_, _) -> true, true);
        ALL.forEach(node -> boot(cluster.process(node), cluster.stores(node)));
    }

    private void boot(SimulatedProcess process, Stores stores) {
        stores.place(
                GROUP,
                assignment,
                store -> new Clerk(store, process.loop(), simulation.newRandom(), history, Duration.ofMillis(100)));
    }

    private static boolean hasChange(Envelope envelope) {
        return envelope.getRaft().getAppend().getEntriesList().stream()
                .anyMatch(entry -> Effects.soleValue(entry.getEffects(), MEMBERS_ROW) != null);
    }

    private Machine tapped(Machine machine) {
        return machine.with(
                new Tap(machine.network(), (to, _, message) -> {
                    if (message instanceof Envelope envelope && missesAnswers.contains(to) && envelope.hasAnswer()) {
                        return null;
                    }
                    if (message instanceof Envelope envelope && missesChanges.contains(to) && hasChange(envelope)) {
                        return null;
                    }
                    if (message instanceof Envelope envelope
                            && envelope.hasRaft()
                            && lagging.contains(machine.node())) {
                        Envelope.Builder unwilling = envelope.toBuilder();
                        unwilling.getRaftBuilder().setCanLead(false);
                        return unwilling.build();
                    }
                    return message;
                }),
                machine.disk());
    }
}
