package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.directory.v1.GroupPlacement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three machines run two nodes each, so the only possible stand-in for node 2 is node 5, on the same machine. */
class SiblingStandInTest {
    private static final Integer[] ALL = {0, 1, 2, 3, 4, 5};

    private final Town town = new Town(1, 6);

    @BeforeEach
    void nameMachines() {
        for (int node : ALL) {
            town.locations.put(node, new Location("", "m" + node % 3));
            town.cluster.kill(node);
        }
        List.of(ALL).forEach(town.cluster::start);
        town.run(10);
        town.awaitSettledOn(ALL);
    }

    @Test
    void aMachineThatDiesDoesNotStandInForItself() {
        town.cluster.losePower(2);
        town.run(1);
        town.cluster.losePower(5);

        for (int step = 0; step < 100; step++) {
            town.simulation.runFor(Duration.ofMillis(50));
            assertThat(town.clusterMap(0).groupPlacements()).allMatch(group -> group.getHomeCount() == 0);
        }
    }

    @Test
    void aNodeThatLivesOnStandsInForItsSibling() {
        town.cluster.losePower(2);
        town.run(6);

        assertThat(town.clusterMap(0).groupPlacements())
                .filteredOn(group -> GroupPlacements.homeOf(group).contains(2))
                .isNotEmpty()
                .extracting(GroupPlacement::getRecorded)
                .allMatch(members -> members.getLearnersList().equals(List.of(5)));
    }
}
