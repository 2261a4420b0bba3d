package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.NodeRecord;
import org.junit.jupiter.api.Test;

/** Clusters that grow and shrink by many nodes at once. */
class WholeMachinesTest {
    private static final int MACHINES = 3;
    private static final int NODES = 8 * MACHINES;

    /** All apply at once, as the nodes of machines that start together do. */
    private static void admit(Town town, int from, int to) {
        List<Directory.Outcome> outcomes = new ArrayList<>();
        IntStream.range(from, to)
                .forEach(node ->
                        town.directory(0).submit(Command.newBuilder().setJoin(Town.profile(node)), outcomes::add));
        town.simulation.runUntil(() -> outcomes.size() == to - from, Duration.ofSeconds(2));
        assertThat(outcomes).containsOnly(new Directory.Done());
    }

    @Test
    void threeNewMachinesOfEightNodesSpreadTheirEmptyShardsInSeconds() {
        Town town = new Town(1, MACHINES, 2 * NODES);
        town.idle = true;
        town.run(10);

        admit(town, MACHINES, NODES);
        for (int node = MACHINES; node < NODES; node++) {
            MapFile.saveWelcome(town.cluster.disk(node), town.clusterMap(0).since(0));
            town.cluster.start(node);
        }
        town.simulation.runUntil(
                () -> town.clusterMap(0).groupPlacements().stream()
                        .allMatch(group -> GroupPlacements.isOnTarget(group) && !group.getUnfinished()),
                Duration.ofSeconds(10));

        town.idle = false;
        town.awaitSettledOn(IntStream.range(0, NODES).boxed().toArray(Integer[]::new));
    }

    @Test
    void nodesThatHaveLeftDoNotSlowTheHeartbeat() {
        ClusterMap map = new Town(1, 3).clusterMap(0);
        for (int node = 3; node < 1000; node++) {
            map.put(NodeRecord.newBuilder().setNode(node).build());
        }
        assertThat(HeartbeatSender.heartbeatPeriod(map)).isEqualTo(Duration.ofSeconds(5));

        for (int node = 400; node < 1000; node++) {
            map.put(map.seats().get(node).toBuilder()
                    .setState(node % 2 == 0 ? NodeRecord.State.DRAINING : NodeRecord.State.GONE)
                    .build());
        }
        assertThat(HeartbeatSender.heartbeatPeriod(map)).isEqualTo(Duration.ofSeconds(2));
    }
}
