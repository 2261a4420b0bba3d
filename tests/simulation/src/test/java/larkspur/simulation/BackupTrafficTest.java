package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** How many calls a cluster makes to its backup's store. */
class BackupTrafficTest {
    private static final int NODES = 24;
    private static final int SHARDS = 48;

    @Test
    void turningItOnCostsEachShardAFewCallsHoweverManyNodesThereAreAndRestCostsFewer() {
        Plan plan = Plan.scripted(
                Collections.nCopies(NODES, ""),
                SHARDS,
                1_000_000,
                Duration.ofSeconds(5),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                2);
        Shop.run(plan, new Plant() {}, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            shop.idle(20);
            long atFirst = shop.world.backupStore.calls();
            shop.idle(120);
            long atRest = shop.world.backupStore.calls() - atFirst;

            assertThat(atFirst / SHARDS).isLessThan(300);
            assertThat(atRest / SHARDS).as("in two minutes").isLessThan(60);
        });
    }
}
