package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.directory.v1.NodeRecord;
import org.junit.jupiter.api.Test;

/** Three machines run one node each, and a fourth runs four. */
class LargeMachineTest {
    private static final Integer[] ALL = {0, 1, 2, 3, 4, 5, 6};
    private static final List<Integer> LARGE = List.of(3, 4, 5, 6);

    @Test
    void theReplicasOfAMachineWithMostOfTheNodesAreRebuilt() {
        Town town = new Town(1, ALL.length);
        for (int node : ALL) {
            town.locations.put(node, new Location("", "m" + Math.min(node, 3)));
            town.cluster.kill(node);
        }
        List.of(ALL).forEach(town.cluster::start);
        town.run(10);
        town.awaitSettledOn(ALL);

        LARGE.forEach(town::destroy);
        town.run(2 * (int) Town.REPAIR_AFTER.toSeconds());

        assertThat(LARGE).map(town.clusterMap(0)::stateOf).containsOnly(NodeRecord.State.LOST);
        town.awaitSettledOn(0, 1, 2);
    }
}
