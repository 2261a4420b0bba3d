package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.directory.v1.Command;
import larkspur.replication.Stores;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three nodes stays away, and no other can take its place. */
class AbsentVoterTest {
    private static final int AWAY = 2;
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

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theOtherTwoCanCrashInTurnAndItIsTakenBackWhenItReturns(int away) {
        killUntilLost(away);

        IntStream.range(0, 3).filter(node -> node != away).forEach(node -> {
            town.cluster.losePower(node);
            town.cluster.start(node);
            assertThat(town.awaitCounting()).isLessThan(BRIEFLY);
        });

        town.cluster.start(away);
        town.run(5);
        town.awaitSettledOn(0, 1, 2);
        assertThat(town.clusterMap(away).groupPlacements()).allSatisfy(groupPlacement -> {
            assertThat(groupPlacement.getRecorded().getVotersList()).hasSize(3);
            assertThat(groupPlacement.getAbsentList()).isEmpty();
        });
    }

    @Test
    void anAbsentVotersTwoPeersCanLosePowerTogether() {
        killUntilLost(AWAY);

        List.of(0, 1).forEach(town.cluster::losePower);
        List.of(0, 1).forEach(town.cluster::start);
        town.awaitCounting();

        town.cluster.start(AWAY);
        town.awaitSettledOn(0, 1, 2);
        assertThat(town.stopped).isEmpty();
    }

    @Test
    void anAbsentVoterKeepsItsReplicasWhileItIsTakenBack() {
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

    /** The old disk is from when all three voted, so with the node that was away it would make a majority. */
    @ParameterizedTest
    @EnumSource
    void aVoterThatLostItsDiskWaitsForTheOtherEvenOnceTheAbsentOneIsBack(Loss loss) {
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
    void oneOfTheTwoRemainingVotersIsRebuiltFromTheOther(Loss loss) {
        town.run(3);
        SimulatedDisk old = town.cluster.disk(1).backUp();
        killUntilLost(AWAY);

        lose(1, loss, old);
        town.cluster.start(1);

        assertThat(town.awaitCounting()).isLessThan(BRIEFLY);
    }

    @ParameterizedTest
    @EnumSource
    void anAbsentVoterIsTakenBackWithoutItsOwnDisk(Loss loss) {
        SimulatedDisk old = town.cluster.disk(AWAY).backUp();
        town.run(3);
        killUntilLost(AWAY);

        lose(AWAY, loss, old);
        town.cluster.start(AWAY);
        town.awaitSettledOn(0, 1, 2);

        town.cluster.kill(0);
        assertThat(town.awaitCounting()).isLessThan(BRIEFLY);
    }

    @Test
    void neitherRemainingVoterMayBeDeclaredGoneEvenBeforeTheMapHasRecordedTheRemoval() {
        town.cluster.kill(AWAY);
        ClusterMap map = town.clusterMap(0);
        town.simulation.runUntil(() -> map.groupPlacement(Directory.GROUP).getAbsentCount() > 0, Duration.ofMinutes(1));

        assertThat(map.groupPlacement(Directory.GROUP).getRecorded().getVotersList())
                .hasSize(3);
        assertThat(town.directory(0).refusalOfGone(1)).get().asString().contains("might never elect");
        assertThat(town.submit(0, Command.newBuilder().setDeclareGone(AWAY))).isEqualTo(new Directory.Done());
    }
}
