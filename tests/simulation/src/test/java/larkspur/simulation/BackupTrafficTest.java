package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.function.ToLongFunction;
import larkspur.testkit.KnownFailure;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How many calls a cluster makes to its backup's store. */
class BackupTrafficTest {
    private static final int NODES = 24;
    private static final int SHARDS = 48;

    @Test
    void turningItOnCostsEachShardAFewCallsHoweverManyNodesThereAre() {
        assertThat(callsOfEachShard(shop -> shop.world.backupStore.calls())).isLessThan(300);
    }

    @Test
    @ExpectedToFail(
            value = "Each mark of a shipped segment wakes the shard, which then ships its clock",
            withExceptions = KnownFailure.class)
    void restCostsFewer() {
        long inTwoMinutes = callsOfEachShard(shop -> {
            long atFirst = shop.world.backupStore.calls();
            shop.idle(120);
            return shop.world.backupStore.calls() - atFirst;
        });

        KnownFailure.of(() -> assertThat(inTwoMinutes).isLessThan(60));
    }

    /** @param count begins 20 s after the backup was turned on */
    private static long callsOfEachShard(ToLongFunction<Shop> count) {
        Plan plan = Plan.scripted(
                Collections.nCopies(NODES, ""),
                SHARDS,
                1_000_000,
                Duration.ofSeconds(5),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                2);
        return Shop.outcome(plan, new Plant() {}, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            shop.idle(20);
            return count.applyAsLong(shop) / SHARDS;
        });
    }
}
