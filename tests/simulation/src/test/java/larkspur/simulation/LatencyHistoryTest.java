package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.api.LatencyEndpoint;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What gives no answer reads as slow in the last hour's latencies. */
class LatencyHistoryTest {
    @Test
    void capturesThatTimeOutAreTheSlowestCalls() {
        Watch.run(watch -> {
            watch.sell();
            watch.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'hang','operation':'capture'}]");
            watch.shop.idle(70);
            watch.shop.heal();

            JsonNode slowest = linesOf(watch, "provider_p99").getFirst();
            assertThat(slowest.path("of").asString()).contains("capture");
            assertThat(worstOfLate(slowest)).isGreaterThan(2000);
        });
    }

    @Test
    void theShardsOfAFrozenLeaderStandOutAndNoOthers() {
        Watch.run(watch -> {
            // The cluster's start leaves the last readings.
            watch.shop.idle(150);
            // Enough orders that each shard has one on its way at any time.
            for (int sale = 0; sale < 5; sale++) {
                watch.sell();
            }
            watch.shop.idle(5);
            SimulatedProcess node = watch.world.fleet.cluster().process(2);
            node.pause();
            watch.shop.idle(6);
            node.resume();
            watch.shop.idle(10);

            assertThat(linesOf(watch, "shard_answer"))
                    .filteredOn(line -> worstOfLate(line) >= 200)
                    .hasSize(1);
        });
    }

    private static List<JsonNode> linesOf(Watch watch, String kind) {
        return watch.shop
                .get("/v1/latency")
                .path("kinds")
                .valueStream()
                .filter(each -> each.path("kind").asString().equals(kind))
                .flatMap(each -> each.path("slowest").valueStream())
                .toList();
    }

    private static double worstOfLate(JsonNode line) {
        return line.path("ms")
                .valueStream()
                .skip(LatencyEndpoint.STEPS - 3)
                .mapToDouble(ms -> ms.asDouble(0))
                .max()
                .orElse(0);
    }
}
