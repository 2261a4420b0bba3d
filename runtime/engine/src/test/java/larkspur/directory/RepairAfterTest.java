package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.directory.v1.NodeRecord;
import org.junit.jupiter.api.Test;

/** A node's silence is counted across the directory's terms. */
class RepairAfterTest {
    private final Town town = new Town(1, 5);

    private int bystander() {
        town.awaitSettledOn(0, 1, 2, 3, 4);
        var voters = town.clusterMap(0).groupPlacement(Directory.GROUP).getTargetList();
        return town.clusterMap(0).seats().stream()
                .map(NodeRecord::getNode)
                .filter(node -> !voters.contains(node))
                .findFirst()
                .orElseThrow();
    }

    private int forceElection() {
        int leader = town.clusterMap(0).groupPlacement(Directory.GROUP).getTarget(0);
        town.cluster.process(leader).pause();
        town.run(2);
        town.cluster.process(leader).resume();
        return leader;
    }

    @Test
    void aDeadNodeIsLostThoughNoTermLastsForRepairAfter() {
        int dead = bystander();
        town.cluster.kill(dead);

        int leader = 0;
        for (int election = 0; election < 4; election++) {
            town.run(7);
            leader = forceElection();
        }

        assertThat(town.clusterMap(leader).stateOf(dead)).isEqualTo(NodeRecord.State.LOST);
    }

    @Test
    void aNodeThatReturnsDuringAnElectionIsNotLost() {
        int away = bystander();
        NodeRecord before = town.clusterMap(away).seats().get(away);
        town.cluster.process(away).pause();
        town.run(8);

        int leader = forceElection();
        town.cluster.process(away).resume();
        town.run(20);

        assertThat(town.clusterMap(leader).seats().get(away)).isEqualTo(before);
    }
}
