package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.backup.Restore;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore to a time, after the nodes' clocks were wrong by an hour. Payment's clock is always right. */
class OutvotedClockTest {
    private static final Plan ONE_SHARD = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2000);
    private static final Kept AS_ASKED = new Kept(5, 0);

    enum Warehouse {
        RIGHT,
        SHARED,
        UNDATED
    }

    enum Wrong {
        BEHIND_AT_THE_END,
        AHEAD_SINCE_A_STEP,
        BEHIND_SINCE_THE_START,
        AHEAD_SINCE_THE_START
    }

    /** How many of five orders from before that time, and of five from 35 s after it, the restore has taken from the backup. */
    private record Kept(long earlier, long later) {}

    @ParameterizedTest
    @EnumSource
    void twoRightClocksOutvoteTheNodes(Wrong wrong) {
        assertThat(restored(Warehouse.RIGHT, wrong)).isEqualTo(AS_ASKED);
    }

    @ParameterizedTest
    @EnumSource(names = {"BEHIND_AT_THE_END", "AHEAD_SINCE_A_STEP"})
    void oneRightClockOutvotesAStep(Wrong wrong) {
        assertThat(restored(Warehouse.UNDATED, wrong)).isEqualTo(AS_ASKED);
    }

    @Test
    @ExpectedToFail(value = "The last segment seems early enough", withExceptions = KnownFailure.class)
    void noLaterOrderIsTakenThoughTwoClocksStepBackAfterThatTime() {
        demandAsAsked(restored(Warehouse.SHARED, Wrong.BEHIND_AT_THE_END), new Kept(5, 5));
    }

    @Test
    @ExpectedToFail(value = "The segments since the step seem too late", withExceptions = KnownFailure.class)
    void noEarlierOrderIsLeftOutThoughTwoClocksAreAhead() {
        demandAsAsked(restored(Warehouse.SHARED, Wrong.AHEAD_SINCE_A_STEP), new Kept(0, 0));
    }

    @Test
    @ExpectedToFail(value = "An answer without a date confirms the node's clock", withExceptions = KnownFailure.class)
    void noLaterOrderIsTakenThoughNodesStartBehindBesideAnUndatedAdapter() {
        demandAsAsked(restored(Warehouse.UNDATED, Wrong.BEHIND_SINCE_THE_START), new Kept(5, 5));
    }

    @Test
    @ExpectedToFail(value = "An answer without a date confirms the node's clock", withExceptions = KnownFailure.class)
    void noEarlierOrderIsLeftOutThoughNodesStartAheadBesideAnUndatedAdapter() {
        demandAsAsked(restored(Warehouse.UNDATED, Wrong.AHEAD_SINCE_THE_START), new Kept(0, 0));
    }

    private static void demandAsAsked(Kept kept, Kept byTheWrongClock) {
        assertThat(kept).isIn(AS_ASKED, byTheWrongClock);
        KnownFailure.of(() -> assertThat(kept).isEqualTo(AS_ASKED));
    }

    private static Kept restored(Warehouse warehouse, Wrong wrong) {
        return BeyondARestoreTest.outcome(ONE_SHARD, Plant.NONE, shop -> {
            if (warehouse == Warehouse.SHARED) {
                shop.world.providers.letWarehouseEchoClocks();
            } else if (warehouse == Warehouse.UNDATED) {
                shop.world.providers.leaveUndated(Provider.WAREHOUSE);
            }
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            if (wrong != Wrong.BEHIND_AT_THE_END) {
                stepClocks(shop, wrong == Wrong.BEHIND_SINCE_THE_START ? -1 : 1);
            }
            if (wrong == Wrong.BEHIND_SINCE_THE_START || wrong == Wrong.AHEAD_SINCE_THE_START) {
                shop.world.fleet.restartAll();
            }
            shop.idle(40);
            List<Exchange> earlier = shop.place(5);
            shop.idle(5);
            Restore.Choice choice = BackupTest.before(shop, Restore.DamageHandler.REFUSE);
            shop.idle(35);
            if (wrong == Wrong.BEHIND_AT_THE_END) {
                stepClocks(shop, -1);
            }
            List<Exchange> later = shop.place(5);
            shop.idle(5);

            BackupTest.restore(shop, choice);

            return new Kept(countWhole(shop, earlier), countWhole(shop, later));
        });
    }

    private static void stepClocks(Shop shop, int hours) {
        ONE_SHARD.founders().forEach(node -> shop.world.fleet.stepClock(node, hours));
    }

    private static long countWhole(Shop shop, List<Exchange> placings) {
        List<SeenOrder> orders = shop.read(placings);
        assertThat(orders).hasSameSizeAs(placings);
        return orders.stream().filter(order -> !order.getBasketLost()).count();
    }
}
