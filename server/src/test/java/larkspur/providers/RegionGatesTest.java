package larkspur.providers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import larkspur.engine.gate.AdaptiveGate;
import larkspur.engine.gate.Gate;
import larkspur.transport.HttpClient;
import org.junit.jupiter.api.Test;

class RegionGatesTest {
    private final List<Integer> checked = new ArrayList<>();
    private long now;

    /** Of two regions and five shards, the middle shard has customers in both. */
    @Test
    void aRegionThatIsDownShutsOnlyTheGateOfItsOwnShards() {
        List<HttpClient> regions = IntStream.range(0, 2)
                .<HttpClient>mapToObj(region -> (_, _, _) -> checked.add(region))
                .toList();
        RegionGates gates = new RegionGates(
                "payment",
                regions,
                regions.size(),
                5,
                Duration.ofSeconds(1),
                () -> 6,
                endpoint -> new AdaptiveGate(() -> now, new SplittableRandom(1), () -> 3, endpoint));
        for (; now < 5_000_000_000L; now += 10_000_000) {
            Gate.Permit permit = authorize(gates, 4).tryAcquire(Gate.Lane.FIRST);
            if (permit != null) {
                permit.sent();
                permit.finish(Gate.Result.FAILED);
            }
        }

        assertThat(IntStream.range(0, 5).filter(shard -> authorize(gates, shard).isDown()))
                .containsExactly(3, 4);
        assertThat(checked).containsOnly(1);
        assertThat(gates.status().downOperations()).containsExactly("authorize");
    }

    private static Gate.Circuit authorize(RegionGates gates, int shard) {
        return gates.of(shard).gate().circuit("authorize");
    }
}
