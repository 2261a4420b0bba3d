package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import larkspur.replication.Stores;
import larkspur.replication.v1.Membership;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Empty nodes beside one that went away in the middle of a repair, while its groups had two voters and a learner. */
class HoldTest {
    private static final int LEADER = 0;
    private static final int AWAY = 1;
    private static final int DEAD = 2;
    private static final int LEARNER = 3;
    private static final List<Integer> LATER = List.of(4, 5, 6);

    /** How far the map of the node that went away had got. */
    enum LastMap {
        BEFORE_THE_REPAIR,
        WITH_THE_LEARNER
    }

    private final Town town = new Town(1, 3, 1);

    private void awaitMembers(int node, Predicate<Membership> wanted) {
        town.simulation.runUntil(
                () -> town.cluster.stores(node).status().stream()
                        .map(Stores.ReplicaStatus::members)
                        .allMatch(wanted),
                Duration.ofMinutes(1));
    }

    /** Returns the folder of the node that will go away as it was before the repair, without its log and stores. */
    private SimulatedDisk repairUpToTheLearner() {
        town.neverCaughtUp.add(LEARNER);
        town.cluster.kill(DEAD);
        town.join(LEADER, LEARNER);
        town.run(2);
        SimulatedDisk earlier = town.cluster.disk(AWAY).backUp();
        List.of("log", "log-id", "stores").forEach(earlier::delete);
        town.awaitRepairOf(DEAD, AWAY);
        awaitMembers(
                AWAY,
                members -> members.getVotersList().equals(List.of(LEADER, AWAY))
                        && members.getLearnersList().equals(List.of(LEARNER)));
        town.run(3);
        return earlier;
    }

    @ParameterizedTest
    @EnumSource
    void aVoterAndALearnerThatWentOnWithoutItReviveNothing(LastMap lastMap) {
        SimulatedDisk earlierMap = repairUpToTheLearner();
        town.idle = true;
        town.run(1);
        town.cluster.kill(AWAY);
        town.neverCaughtUp.clear();
        awaitMembers(LEADER, members -> members.getVotersList().contains(LEARNER));
        town.idle = false;
        LATER.forEach(node -> town.join(LEADER, node));
        List.of(LEADER, LEARNER).forEach(node -> DirectoryTest.drain(town, LATER.getFirst(), node));
        town.awaitSettledOn(4, 5, 6);

        LATER.forEach(town.cluster::kill);
        List.of(LEADER, LEARNER).forEach(town::destroy);
        if (lastMap == LastMap.BEFORE_THE_REPAIR) {
            town.cluster.disk(AWAY).delete("map");
            town.cluster.disk(AWAY).overlay(earlierMap);
        }
        town.leaders.clear();
        List.of(AWAY, LEADER, LEARNER).forEach(town.cluster::start);
        town.run(60);
        assertThat(town.leaders).isEmpty();

        LATER.forEach(town.cluster::start);
        town.awaitSettledOn(AWAY, 4, 5, 6);
        assertThat(town.stopped).isEmpty();
    }

    @Test
    void oneLostDiskIsRebuiltBesideALearnerThatHasItsOwn() {
        repairUpToTheLearner();
        town.destroy(LEADER);
        town.neverCaughtUp.clear();
        town.cluster.start(LEADER);
        town.awaitSettledOn(LEADER, AWAY, LEARNER);
    }

    @Test
    void aSurvivorThatLosesPowerStillKnowsThatTheDeadVoterWasRemoved() {
        town.idle = true;
        town.neverCaughtUp.add(LEARNER);
        town.destroy(DEAD);
        town.join(LEADER, LEARNER);
        awaitMembers(AWAY, members -> !members.getVotersList().contains(DEAD));
        town.destroy(LEADER);
        town.run(1);
        assertThat(town.clusterMap(AWAY).groupPlacements())
                .anyMatch(group -> group.getRecorded().getVotersList().contains(DEAD));

        town.cluster.losePower(AWAY);
        town.cluster.losePower(LEARNER);
        town.idle = false;
        town.neverCaughtUp.clear();
        List.of(AWAY, LEARNER, LEADER, DEAD).forEach(town.cluster::start);
        town.run(60);

        assertThat(town.directory(LEADER).doubt()).isEmpty();
        town.awaitSettledOn(LEADER, AWAY, DEAD, LEARNER);
    }

    @Test
    void emptyNodesGoOnThoughAllLostPowerJustAsTheDeadVoterWasRemoved() {
        town.idle = true;
        town.neverCaughtUp.add(LEARNER);
        town.destroy(DEAD);
        town.join(LEADER, LEARNER);
        awaitMembers(AWAY, members -> !members.getVotersList().contains(DEAD));
        town.destroy(LEADER);
        List.of(AWAY, LEARNER).forEach(town.cluster::losePower);

        town.idle = false;
        town.neverCaughtUp.clear();
        List.of(AWAY, LEARNER, LEADER, DEAD).forEach(town.cluster::start);
        town.run(60);

        assertThat(town.stopped).isEmpty();
        assertThat(town.directory(LEADER).doubt()).isEmpty();
        town.awaitSettledOn(LEADER, AWAY, DEAD, LEARNER);
    }

    /** The leader has committed the removal, and is destroyed before it can say so. Seed 9727238 found that. */
    @Test
    void emptyNodesGoOnThoughTheSurvivorWasNeverToldThatTheRemovalHadCommitted() {
        town.idle = true;
        town.destroy(DEAD);
        town.join(LEADER, LEARNER);
        town.commitsAreKeptFrom.add(AWAY);
        awaitMembers(LEADER, members -> !members.getVotersList().contains(DEAD));
        town.destroy(LEADER);
        assertThat(town.clusterMap(AWAY).groupPlacements())
                .allMatch(group -> group.getRecorded().getVotersList().contains(DEAD));

        town.idle = false;
        town.commitsAreKeptFrom.clear();
        List.of(LEADER, DEAD).forEach(town.cluster::start);
        town.run(60);

        assertThat(town.directory(LEADER).doubt()).isEmpty();
        town.awaitSettledOn(LEADER, AWAY, DEAD, LEARNER);
    }

    @Test
    void besideAnEmptyLearnerItGoesOnAtAnOperatorsWord() {
        repairUpToTheLearner();
        town.restore(town.backUp(AWAY));
        List.of(LEADER, LEARNER).forEach(town::destroy);
        town.neverCaughtUp.clear();
        List.of(AWAY, LEADER, LEARNER).forEach(town.cluster::start);
        town.run(30);
        assertThat(town.directory(LEADER).doubt())
                .hasValueSatisfying(doubt -> assertThat(doubt).contains("nodes [3]", "Two disks are lost"));

        List.of(LEADER, LEARNER).forEach(town::release);
        town.awaitSettledOn(LEADER, AWAY, LEARNER);
    }
}
