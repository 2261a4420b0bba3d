package larkspur.simulation;

import static larkspur.simulation.ArchiveTest.archiveAfter;
import static larkspur.simulation.ArchiveTest.awaitOrdersOnNodes;
import static larkspur.simulation.ArchiveTest.ordersOnNodes;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Two lots of orders come of age 20 s apart, and a sweep is due every 50 s. What a sweep leaves of the second lot shows where it ran. */
class SweepPlaceTest {
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2000);

    /** Both together take a sweep several batches. */
    private static final int LOT = 600;

    @Test
    void aSweepGoesOnWhereAPowerCutHasStoppedIt() {
        withTheFirstLotDue(shop -> {
            while (ordersOnNodes(shop) > 2 * LOT - 100) {
                shop.world.simulation.runFor(Duration.ofMillis(50));
            }
            assertThat(ordersOnNodes(shop)).isGreaterThan(LOT);

            shop.cutPower(() -> shop.idle(15));
            shop.idle(20);

            assertThat(ordersOnNodes(shop))
                    .as("of the second lot, those that it had passed")
                    .isBetween(1, LOT - 1);
        });
    }

    @Test
    void aRestartBeginsNoSweepBeforeItsTime() {
        withTheFirstLotDue(shop -> {
            awaitOrdersOnNodes(shop, LOT);

            shop.cutPower(() -> shop.idle(15));
            shop.idle(20);

            assertThat(ordersOnNodes(shop)).isEqualTo(LOT);
        });
    }

    private static void withTheFirstLotDue(Consumer<Shop> script) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.objectStores.neverStall();
            shop.world.objectStores.delayWrites(Duration.ofMillis(500));
            shop.place(LOT);
            shop.idle(17);
            shop.place(LOT);
            shop.idle(130);

            archiveAfter(shop, Optional.of(Duration.ofSeconds(150)));
            script.accept(shop);
            awaitOrdersOnNodes(shop, 0);
        });
    }
}
