package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.replication.GroupId;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard splits only once the map, and the backup if there is one, have the split before. */
class SplitsInTurnTest {
    private static final int SHARDS = 24;
    private static final Plan SIX_NODES = Plan.scripted(
            Collections.nCopies(6, ""),
            SHARDS,
            1_000_000,
            Duration.ofMinutes(15),
            Duration.ofSeconds(5),
            SimulatedCluster.SMALL,
            12_000);

    private static void slowPaymentDown(Shop shop) {
        shop.world.providers.put(Provider.PAYMENT, "settings", "{'latency_ms':{'authorize':{'p50':300,'p99':900}}}");
    }

    private static int shardsOf(Shop shop) {
        return shop.world.fleet.newestMap().shardMap().count();
    }

    @ParameterizedTest
    @CsvSource({"false, 4", "true, 12"})
    void twentyFourShardsDoubleWhileEveryOrderIsAccepted(boolean backedUp, int seconds) {
        Shop.run(SIX_NODES, Plant.NONE, shop -> {
            if (backedUp) {
                BackupTest.turnOn(shop, Duration.ofDays(7), false);
            }
            slowPaymentDown(shop);
            shop.sell(5);
            shop.askForShards(2 * SHARDS);
            List<Exchange> during = shop.sell(seconds);

            assertThat(shardsOf(shop)).isEqualTo(2 * SHARDS);
            assertThat(during).extracting(Exchange::getHttpStatus).containsOnly(202);
        });
    }

    @Test
    void allShardsGoOnCallingWhileOneCannotSplit() {
        Shop.run(SIX_NODES, Plant.NONE, shop -> {
            slowPaymentDown(shop);
            shop.sell(5);
            shop.askForShards(2 * SHARDS);
            while (shardsOf(shop) == SHARDS) {
                shop.sell(Duration.ofMillis(50));
            }
            int dead = shop.world
                    .fleet
                    .newestMap()
                    .groupPlacement(new GroupId("orders", shardsOf(shop) - SHARDS + 1))
                    .getTarget(0);
            shop.world.fleet.cluster().kill(dead);
            shop.sell(5);
            shop.awaitRest();
            assertThat(shardsOf(shop)).isLessThan(2 * SHARDS);

            shop.world.fleet.startIfDead(dead);
            shop.awaitShards(2 * SHARDS);
        });
    }
}
