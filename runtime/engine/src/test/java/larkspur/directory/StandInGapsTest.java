package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.replication.GroupId;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two of a group's three nodes run, and one of them starts. Six nodes are in three zones. */
class StandInGapsTest {
    private static final Integer[] ALL = {0, 1, 2, 3, 4, 5};
    private static final int LEAVING = 4;
    private static final int SUCCESSOR = 1;

    private final Town town = new Town(1, 6, 6);

    @BeforeEach
    void nameZones() {
        for (int node : ALL) {
            town.locations.put(node, new Location("z" + node % 3, "m" + node));
            town.cluster.kill(node);
        }
        List.of(ALL).forEach(town.cluster::start);
        town.run(10);
        town.awaitSettledOn(ALL);
        town.trustsEveryPeer = false;
    }

    @Test
    void aNodeRestartsAfterAZoneHasDiedInWhichItsGroupWasMoving() {
        Predicate<GroupPlacement> isMoving = group -> group.getTargetList().contains(SUCCESSOR)
                && group.getRecorded().getVotersList().contains(LEAVING);
        DirectoryTest.drain(town, 0, LEAVING);
        town.simulation.runUntil(() -> groups().anyMatch(isMoving), Duration.ofSeconds(30));
        GroupPlacement moving = groups().filter(isMoving).findFirst().orElseThrow();
        int restarted = moving.getRecorded().getVotersList().stream()
                .filter(node -> node != LEAVING)
                .findFirst()
                .orElseThrow();
        List.of(LEAVING, SUCCESSOR).forEach(town.cluster::losePower);
        // Long enough for a stand-in, and too short for a repair.
        town.run(7);
        assertThat(isLed(moving, List.of(0, 2, 3, 5))).isTrue();

        town.cluster.losePower(restarted);
        town.cluster.start(restarted);
        town.run(15);

        assertThat(isLed(moving, List.of(0, 2, 3, 5))).isTrue();
    }

    /** Going on without it can lose an order. See journal/absent-voters-return.md. */
    @Test
    @ExpectedToFail(value = "A start needs the stand-in's answer", withExceptions = KnownFailure.class)
    void aGroupWhoseThreeNodesAllStartNeedsNoStandIn() {
        town.cluster.kill(LEAVING);
        town.run(8);
        GroupPlacement group = groups().filter(each -> each.getHomeList().contains(LEAVING))
                .findFirst()
                .orElseThrow();
        int standIn = group.getRecorded().getLearners(0);
        Stream.of(ALL).filter(node -> node != LEAVING).forEach(town.cluster::kill);
        town.run(5);

        List<Integer> started = Stream.of(ALL).filter(node -> node != standIn).toList();
        started.forEach(town.cluster::start);
        town.run(20);

        assertThat(started).containsAll(group.getHomeList());
        boolean open = isLed(group, started);
        town.cluster.start(standIn);
        town.awaitCounting();
        KnownFailure.of(() -> assertThat(open).isTrue());
    }

    private Stream<GroupPlacement> groups() {
        return town.clusterMap(0).groupPlacements().stream()
                .filter(group -> !GroupPlacements.idOf(group).equals(Directory.GROUP));
    }

    private boolean isLed(GroupPlacement group, List<Integer> running) {
        GroupId id = GroupPlacements.idOf(group);
        return running.stream()
                .flatMap(node -> town.cluster.stores(node).status().stream())
                .anyMatch(replica -> replica.id().equals(id) && replica.leadership() != null);
    }
}
