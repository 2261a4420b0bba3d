package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.NodeRecord;
import org.junit.jupiter.api.Test;

/** A cluster that has used every node number, mostly for nodes that have since been drained. */
class NodeNumbersTest {
    private static final int NUMBERS = 10_000;

    private final ClusterMap map = new ClusterMap(
            new Founding(IntStream.range(0, 3).mapToObj(Town::profile).toList(), 1, List.of(), Map.of()));

    NodeNumbersTest() {
        IntStream.range(3, NUMBERS)
                .forEach(node -> map.put(NodeRecord.newBuilder()
                        .setNode(node)
                        .setProfile(Town.profile(node))
                        .setState(NodeRecord.State.DRAINING)
                        .build()));
    }

    @Test
    void aNewUrlIsToldWhatToDoInstead() {
        assertThat(join(NUMBERS))
                .isInstanceOfSatisfying(
                        Commands.Refused.class,
                        refused -> assertThat(refused.reason())
                                .contains("10000 node numbers", "URL of a drained one", "nodes resume"));
    }

    @Test
    void aDrainedNodesUrlStillGetsItsNumber() {
        assertThat(join(77))
                .isInstanceOfSatisfying(
                        Commands.Granted.class,
                        granted -> assertThat(granted.seat().getNode()).isEqualTo(77));
    }

    private Commands.Ruling join(int node) {
        return Commands.judge(
                map, Command.newBuilder().setJoin(Town.profile(node)).build());
    }
}
