package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The sweep for old orders waits for a sale, but not for ever. */
class ArchiveInASaleTest {
    private static final Duration AGE = Duration.ofSeconds(30);

    @Test
    void ordersThatFallDueInASaleAreArchivedAfterIt() {
        Shop.run(shop -> {
            begin(shop);

            sell(shop, 70);
            assertThat(hasArchived(shop)).isFalse();

            shop.idle(15);
            assertThat(hasArchived(shop)).isTrue();
            ArchiveTest.awaitOrdersOnNodes(shop, 0);
        });
    }

    @Test
    void aSaleThatNeverEndsHoldsTheSweepUpOnlyForAWhile() {
        Shop.run(shop -> {
            begin(shop);

            sell(shop, 330);

            assertThat(hasArchived(shop)).isTrue();
        });
    }

    private static void begin(Shop shop) {
        shop.world.objectStores.takeForASale(1);
        ArchiveTest.archiveAfter(shop, Optional.of(AGE));
    }

    private static void sell(Shop shop, int seconds) {
        for (int second = 0; second < seconds; second++) {
            ArchiveTest.placeOrders(shop, 2);
            shop.idle(1);
        }
    }

    private static boolean hasArchived(Shop shop) {
        return shop.world.objectStores.files().keySet().stream().anyMatch(name -> name.contains("/orders/"));
    }
}
