package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.engine.transactions.NodeContext;
import larkspur.platform.Network.Topic;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;

class DiskWatchTest {
    private static final int NODES = 6;

    private final Simulation simulation = new Simulation(1);
    private final Set<Integer> shortOfDisk = new HashSet<>();
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final List<DiskWatch> watches = new ArrayList<>();

    @Test
    void aShardIsShortWhileAnyOfItsRunningNodesIs() {
        start(List.of());
        shortOfDisk.add(3);
        assertThat(shardsThatTheirLeadersFindShort()).containsExactly(1, 2, 3);
        shortOfDisk.clear();
        assertThat(shardsThatTheirLeadersFindShort()).isEmpty();
        shortOfDisk.add(3);
        assertThat(shardsThatTheirLeadersFindShort()).contains(1, 2);
        processes.get(3).kill();
        assertThat(shardsThatTheirLeadersFindShort()).doesNotContain(1, 2);
    }

    @Test
    void aNodeThatHoldsOnlyAnotherServiceCountsToo() {
        start(List.of(5));
        shortOfDisk.add(5);
        assertThat(shardsThatTheirLeadersFindShort()).hasSize(NODES);
    }

    private void start(List<Integer> inEveryShard) {
        for (int node = 0; node < NODES; node++) {
            SimulatedProcess process = simulation.start(node);
            NodeContext world = new NodeContext(
                    node,
                    process.loop(),
                    process.ticker(),
                    process.network(),
                    InstantSource.fixed(Instant.EPOCH),
                    simulation.newRandom());
            processes.add(process);
            IntFunction<List<Integer>> nodesOf = shard -> Stream.concat(
                            Stream.of(shard, (shard + 1) % NODES, (shard + 2) % NODES), inEveryShard.stream())
                    .toList();
            watches.add(new DiskWatch(
                    world,
                    Topic.SHORT_OF_DISK,
                    () -> IntStream.range(0, NODES)
                            .mapToObj(nodesOf)
                            .filter(nodes -> nodes.contains(process.node()))
                            .flatMap(List::stream)
                            .distinct()
                            .toList(),
                    nodesOf,
                    () -> shortOfDisk.contains(process.node())));
        }
    }

    private List<Integer> shardsThatTheirLeadersFindShort() {
        simulation.runFor(Duration.ofSeconds(3));
        return IntStream.range(0, NODES)
                .filter(shard -> watches.get(shard).isShort(shard))
                .boxed()
                .toList();
    }
}
