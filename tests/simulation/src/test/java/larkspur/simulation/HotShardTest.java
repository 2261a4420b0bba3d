package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import larkspur.load.v1.Exchange;
import larkspur.platform.Buckets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotShardTest {
    private static final int SHARDS = 3;
    private static final int HOT = 1;
    private static final int READS_A_SECOND = 1250;

    @ParameterizedTest
    @CsvSource({"1, false, 3", "100, false, 5", "100, true, 3"})
    void aShardWhoseReadersKeepItsNodeBusyIsSplitUnlessTheyAreOneCustomerOrAllNodesAreFull(
            int mostReaders, boolean allFull, int shards) {
        Shop.run(shop -> {
            List<Exchange> hot = shop.sell(1).stream()
                    .filter(placing -> Buckets.shardOf(Buckets.of(placing.getCustomer()), SHARDS) == HOT)
                    .limit(mostReaders)
                    .toList();
            shop.awaitRest();

            setSaturated(shop, node -> allFull || node == HOT);
            for (int read = 0; read < 25 * READS_A_SECOND; read++) {
                shop.world.clients.shop(
                        Clients.reading(hot.get(read % hot.size()).getOrders(0)), _ -> {});
                shop.world.simulation.runFor(Duration.ofSeconds(1).dividedBy(READS_A_SECOND));
            }
            setSaturated(shop, _ -> false);
            shop.idle(10);

            assertThat(shop.get("/v1/shards").get("count").asInt()).isEqualTo(shards);
        });
    }

    private static void setSaturated(Shop shop, IntPredicate saturated) {
        shop.world
                .plan
                .founders()
                .forEach(node -> shop.world.fleet.cluster().process(node).setSaturated(saturated.test(node)));
    }
}
