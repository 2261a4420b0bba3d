package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import larkspur.backup.Restore;
import larkspur.backup.TimeInDoubt;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
        BEHIND_AT_THE_END(0),
        AHEAD_SINCE_A_STEP(1),
        BEHIND_SINCE_THE_START(-1),
        AHEAD_SINCE_THE_START(1);

        /** How far the nodes' clocks are ahead at the time that the restore is given. */
        final int hours;

        Wrong(int hours) {
            this.hours = hours;
        }
    }

    /** How many of five orders from before that time, and of five from 35 s after it, the restore has taken from the backup. */
    private record Kept(long earlier, long later) {}

    private record Placed(List<Exchange> earlier, Restore.Choice choice, List<Exchange> later) {}

    private final List<Long> doubts = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @EnumSource
    void twoRightClocksOutvoteTheNodes(Wrong wrong) {
        assertThat(restored(Warehouse.RIGHT, wrong)).isEqualTo(AS_ASKED);
        BackupTest.assertDoubted(doubts, wrong.hours);
    }

    @ParameterizedTest
    @EnumSource(names = {"BEHIND_AT_THE_END", "AHEAD_SINCE_A_STEP"})
    void oneRightClockOutvotesAStep(Wrong wrong) {
        assertThat(restored(Warehouse.UNDATED, wrong)).isEqualTo(AS_ASKED);
        BackupTest.assertDoubted(doubts, wrong.hours);
    }

    @ParameterizedTest
    @EnumSource(names = {"BEHIND_AT_THE_END", "AHEAD_SINCE_A_STEP"})
    void oneRightClockOutlastsAStepOfTheOtherTwo(Wrong wrong) {
        assertThat(restored(Warehouse.SHARED, wrong)).isEqualTo(AS_ASKED);
        BackupTest.assertDoubted(doubts, wrong.hours);
    }

    @ParameterizedTest
    @EnumSource(names = {"BEHIND_SINCE_THE_START", "AHEAD_SINCE_THE_START"})
    void oneClockAgainstAnotherIsRefused(Wrong wrong) {
        play(Warehouse.UNDATED, wrong, (shop, sale) -> {
            return assertThatThrownBy(() -> shop.world.backups.fromStore(sale.choice()))
                    .hasMessageContaining("no provider confirmed its node's clock");
        });
    }

    /** The files are those that a wrong clock at payment alone would leave, so no search could serve both. */
    @Test
    void twoClocksThatWereAlwaysBehindAreFollowedOnlyWithADoubt() {
        assertThat(restored(Warehouse.SHARED, Wrong.BEHIND_SINCE_THE_START)).isEqualTo(new Kept(5, 5));
        assertThat(doubts).anyMatch(millis -> millis > 35_000);
    }

    @Test
    void twoClocksThatWereAlwaysAheadAreFollowedOnlyWithADoubt() {
        assertThat(restored(Warehouse.SHARED, Wrong.AHEAD_SINCE_THE_START)).isEqualTo(new Kept(0, 0));
        assertThat(doubts).anyMatch(millis -> millis < -35_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"BEHIND_SINCE_THE_START", "AHEAD_SINCE_THE_START"})
    void aTimeInDoubtIsRefusedEvenIfDamageIsToBeSkipped(Wrong wrong) {
        for (Warehouse warehouse : List.of(Warehouse.SHARED, Warehouse.UNDATED)) {
            play(warehouse, wrong, (shop, sale) -> {
                Restore.Choice skipping =
                        new Restore.Choice(Optional.empty(), sale.choice().beforeMillis(), _ -> {});
                return assertThatThrownBy(() -> shop.world.backups.fromStore(skipping))
                        .isInstanceOf(TimeInDoubt.class);
            });
        }
    }

    @Test
    void rightClocksCauseNoDoubt() {
        BeyondARestoreTest.outcome(ONE_SHARD, Plant.NONE, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            shop.sell(3);
            Restore.Choice choice = now(shop);
            shop.world.fleet.restartAll();
            shop.idle(20);
            List<Exchange> later = shop.place(5);
            shop.idle(5);
            BackupTest.restore(shop, choice);
            return later;
        });
        assertThat(doubts).isEmpty();
    }

    private Restore.Choice now(Shop shop) {
        return BackupTest.beforeByMostClocks(shop, doubts::add);
    }

    private Kept restored(Warehouse warehouse, Wrong wrong) {
        return play(warehouse, wrong, (shop, sale) -> {
            BackupTest.restore(shop, sale.choice());
            return new Kept(countWhole(shop, sale.earlier()), countWhole(shop, sale.later()));
        });
    }

    private <T> T play(Warehouse warehouse, Wrong wrong, BiFunction<Shop, Placed, T> then) {
        return BeyondARestoreTest.outcome(ONE_SHARD, Plant.NONE, shop -> {
            if (warehouse == Warehouse.SHARED) {
                shop.world.providers.letWarehouseEchoClocks();
            } else if (warehouse == Warehouse.UNDATED) {
                shop.world.providers.leaveUndated(Provider.WAREHOUSE);
            }
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            if (wrong != Wrong.BEHIND_AT_THE_END) {
                stepClocks(shop, wrong.hours);
            }
            if (wrong == Wrong.BEHIND_SINCE_THE_START || wrong == Wrong.AHEAD_SINCE_THE_START) {
                shop.world.fleet.restartAll();
            }
            shop.idle(40);
            List<Exchange> earlier = shop.place(5);
            shop.idle(5);
            Restore.Choice choice = now(shop);
            shop.idle(35);
            if (wrong == Wrong.BEHIND_AT_THE_END) {
                stepClocks(shop, -1);
            }
            List<Exchange> later = shop.place(5);
            shop.idle(5);

            return then.apply(shop, new Placed(earlier, choice, later));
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
