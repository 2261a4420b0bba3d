package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.directory.v1.Command;
import larkspur.replication.GroupId;
import larkspur.replication.Memberships;
import larkspur.replication.Stores;
import larkspur.testkit.KnownFailure;
import larkspur.testkit.SimulatedCluster.Twin;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of three nodes stays away. It remains a member until another takes its place. The town fails a test if a count is lost. */
class ThirdMemberTest {
    private static final int AWAY = 2;
    private static final int SPARE = 3;
    private static final Duration BRIEFLY = Duration.ofSeconds(5);

    enum Loss {
        OLD_DISK,
        EMPTY_DISK
    }

    private final Town town = new Town(1, 3);

    private void killUntilLost(int node) {
        town.cluster.kill(node);
        town.simulation.runFor(Town.REPAIR_AFTER.plus(BRIEFLY));
    }

    private void lose(int node, Loss loss, SimulatedDisk old) {
        town.destroy(node);
        if (loss == Loss.OLD_DISK) {
            town.cluster.disk(node).restore(old);
        }
    }

    private List<Stores.ReplicaStatus> replicas(int node) {
        return town.cluster.stores(node).status();
    }

    /** Node 1 is frozen and replaced. Its replacement and node 0's disk are then lost, and the frozen process wakes. */
    private void replaceOneVoterAndLoseTheOther(Loss loss) {
        town.cluster.process(1).pause();
        town.run(1);
        SimulatedDisk old = town.cluster.disk(0).backUp();
        Twin first = town.cluster.startTwin(1, town.cluster.disk(1).backUp());
        town.run(10);
        town.trustsEveryPeer = false;
        lose(0, loss, old);
        town.cluster.revertTo(first);
        first.process().resume();
        town.cluster.start(0);
        town.run(30);
    }

    @ParameterizedTest
    @EnumSource
    void nothingIsLostIfAReplacedProcessAnswersAPeerThatLostItsDisk(Loss loss) {
        town.run(3);
        killUntilLost(AWAY);

        replaceOneVoterAndLoseTheOther(loss);

        town.cluster.start(AWAY);
        town.awaitCounting();
    }

    @ParameterizedTest
    @EnumSource
    void nothingIsLostInThatWayOnceTheThirdIsGone(Loss loss) {
        town.run(3);
        killUntilLost(AWAY);
        assertThat(town.submit(0, Command.newBuilder().setDeclareGone(AWAY))).isEqualTo(new Directory.Done());
        town.run(5);

        replaceOneVoterAndLoseTheOther(loss);

        assertThat(town.directory(0).doubt()).get().asString().contains("Only nodes [1]");
    }

    @Test
    void aRepairNeverLeavesAGroupWithTwoMembers() {
        town.run(3);
        killUntilLost(AWAY);
        town.join(0, SPARE);

        town.simulation.runUntil(
                () -> {
                    assertThat(replicas(0))
                            .allSatisfy(replica -> assertThat(Memberships.members(replica.members()))
                                    .hasSize(3));
                    return replicas(0).stream()
                            .allMatch(
                                    replica -> replica.members().getVotersList().contains(SPARE));
                },
                Duration.ofMinutes(1));
    }

    @Test
    void withASpareTheOtherTwoCanCrashInTurnBeforeAnythingIsCopied() {
        town.run(3);
        killUntilLost(AWAY);
        town.neverCaughtUp.add(SPARE);
        town.join(0, SPARE);
        town.run(5);

        List.of(0, 1).forEach(node -> {
            town.cluster.losePower(node);
            town.cluster.start(node);
            assertThat(town.awaitCounting()).isLessThan(BRIEFLY);
        });
    }

    @Test
    void aSpareTakesNoMembersPlaceBeforeItKnowsOfTheOthersProcesses() {
        town.run(3);
        killUntilLost(AWAY);
        town.knowNoEpochs.add(SPARE);
        town.join(0, SPARE);
        town.run(10);
        assertThat(replicas(0))
                .allMatch(replica -> replica.members().getVotersList().contains(AWAY));

        town.knowNoEpochs.clear();

        town.awaitSettledOn(0, 1, SPARE);
    }

    @Test
    void deadJoinersAreLostThoughAllFoundersAreDraining() {
        town.join(0, 3);
        town.awaitSettledOn(0, 1, 2, 3);
        town.neverCaughtUp.addAll(List.of(4, 5));
        List.of(4, 5).forEach(node -> town.join(0, node));
        List.of(0, 1, 2).forEach(node -> DirectoryTest.drain(town, 0, node));

        List.of(3, 4).forEach(town.cluster::kill);
        town.neverCaughtUp.clear();

        town.simulation.runUntil(() -> town.clusterMap(5).groupsNeeding(3).isEmpty(), Duration.ofMinutes(1));
    }

    @Test
    void threeVotersGoOnAfterAPowerCutWithoutTheirLearner() {
        town.neverCaughtUp.add(SPARE);
        town.join(0, SPARE);
        town.run(20);
        assertThat(replicas(0))
                .anyMatch(replica -> replica.members().getLearnersList().contains(SPARE));

        List.of(0, 1, 2, SPARE).forEach(town.cluster::losePower);
        List.of(0, 1, 2).forEach(town.cluster::start);
        town.run(60);

        assertThat(replicas(0)).allMatch(Stores.ReplicaStatus::ready);
    }

    /** It is neither promoted, nor left as the third member. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLearnerThatMissedARestartTakesNobodysPlaceBeforeItKnowsOfThat(boolean leaverDies) {
        town.neverCaughtUp.add(SPARE);
        town.join(0, SPARE);
        DirectoryTest.drain(town, 0, AWAY);
        town.run(20);
        List<GroupId> moving = replicas(0).stream()
                .filter(replica -> replica.members().getLearnersList().contains(SPARE))
                .map(Stores.ReplicaStatus::id)
                .toList();
        town.knowNoEpochs.add(SPARE);
        List.of(0, 1).forEach(node -> {
            town.cluster.losePower(node);
            town.cluster.start(node);
            town.awaitCounting();
        });

        town.neverCaughtUp.clear();
        if (leaverDies) {
            killUntilLost(AWAY);
        }
        town.run(10);

        assertThat(replicas(0))
                .filteredOn(replica -> moving.contains(replica.id()))
                .isNotEmpty()
                .allSatisfy(
                        replica -> assertThat(replica.members().getVotersList()).containsExactlyInAnyOrder(0, 1, AWAY));
        town.knowNoEpochs.clear();
        town.awaitSettledOn(0, 1, SPARE);
    }

    @Test
    void aLearnerThatDiesInARepairIsReplacedByAnother() {
        town.run(3);
        killUntilLost(AWAY);
        town.neverCaughtUp.add(SPARE);
        town.join(0, SPARE);
        town.run(5);
        assertThat(replicas(0))
                .anyMatch(replica -> replica.members().getLearnersList().contains(SPARE));

        town.destroy(SPARE);
        town.join(0, SPARE + 1);

        town.awaitSettledOn(0, 1, SPARE + 1);
    }

    @Test
    void aRestartWaitsForTheNodeThatIsAwayAndAStandInOnAnEmptyDiskWillDo() {
        town.run(3);
        killUntilLost(AWAY);
        town.cluster.losePower(1);
        town.cluster.start(1);
        town.run(10);
        assertThat(replicas(1))
                .allSatisfy(replica -> assertThat(replica.waitingFor()).containsExactly(AWAY));

        town.destroy(AWAY);
        town.cluster.start(AWAY);

        town.awaitSettledOn(0, 1, 2);
    }

    @Test
    @ExpectedToFail(value = "A start needs two peers to know of it", withExceptions = KnownFailure.class)
    void theOtherTwoCanCrashInTurn() {
        killUntilLost(AWAY);

        List.of(0, 1).forEach(node -> {
            town.cluster.losePower(node);
            town.cluster.start(node);
            KnownFailure.of(() -> assertThat(town.awaitCounting()).isLessThan(BRIEFLY));
        });
    }

    @Test
    void theOtherTwoGoOnAfterAPowerCutOnceItIsBack() {
        killUntilLost(AWAY);

        List.of(0, 1).forEach(town.cluster::losePower);
        List.of(0, 1).forEach(town.cluster::start);
        town.run(10);

        town.cluster.start(AWAY);
        town.awaitSettledOn(0, 1, 2);
        assertThat(town.stopped).isEmpty();
    }

    @Test
    void itKeepsItsReplicasWhileItCatchesUp() {
        killUntilLost(AWAY);
        town.cluster.start(AWAY);
        int held = replicas(AWAY).size();

        town.simulation.runUntil(
                () -> {
                    assertThat(replicas(AWAY)).hasSize(held);
                    return replicas(AWAY).stream().allMatch(Stores.ReplicaStatus::ready);
                },
                BRIEFLY);
    }

    /** With the node that was away, the old disk would make a majority. */
    @ParameterizedTest
    @EnumSource
    void aVoterThatLostItsDiskWaitsForTheOtherEvenOnceTheThirdIsBack(Loss loss) {
        town.run(3);
        SimulatedDisk old = town.cluster.disk(1).backUp();
        killUntilLost(AWAY);
        town.cluster.kill(0);
        lose(1, loss, old);
        town.leaders.clear();

        List.of(1, AWAY).forEach(town.cluster::start);
        town.run(120);
        assertThat(town.leaders).isEmpty();

        town.cluster.start(0);
        town.awaitSettledOn(0, 1, 2);
    }

    @ParameterizedTest
    @EnumSource
    void onceItIsGoneOneOfTheOtherTwoIsRebuiltFromTheLast(Loss loss) {
        town.run(3);
        SimulatedDisk old = town.cluster.disk(1).backUp();
        killUntilLost(AWAY);
        assertThat(town.submit(0, Command.newBuilder().setDeclareGone(AWAY))).isEqualTo(new Directory.Done());
        town.run(5);

        town.trustsEveryPeer = false;
        lose(1, loss, old);
        town.cluster.start(1);
        town.run(10);
        town.trustOnePeer(1);

        assertThat(town.awaitCounting()).isLessThan(BRIEFLY);
        assertThat(town.directory(0).refusalOfGone(1)).get().asString().contains("might never elect");
    }

    @ParameterizedTest
    @EnumSource
    void itIsTakenBackWithoutItsOwnDisk(Loss loss) {
        SimulatedDisk old = town.cluster.disk(AWAY).backUp();
        town.run(3);
        killUntilLost(AWAY);

        lose(AWAY, loss, old);
        town.cluster.start(AWAY);
        town.awaitSettledOn(0, 1, 2);

        town.cluster.kill(0);
        assertThat(town.awaitCounting()).isLessThan(BRIEFLY);
    }
}
