package larkspur.simulation;

import static larkspur.simulation.ArchiveTest.archiveAnOrder;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;

/** What an order loses by leaving the nodes for the archive. */
class ArchiveLossTest {
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    @Test
    void aKeyThatIsRepeatedLongAfterItsOrderWasArchivedIsChargedOnce() {
        List<String> executed = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.fleet.setKeyWindow(Duration.ofMinutes(1));
            Exchange placed = archiveAnOrder(shop);
            shop.idle(240);

            shop.decide(ArchiveTest.again(placed));
            shop.awaitRest();
            return shop.executed();
        });

        assertThat(executed).contains("capture");
        assertThat(executed).containsOnlyOnce("capture");
    }

    @Test
    void anOrderOutlastsACloneOfTheArchiveThatAllNodesShared() {
        int status = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            archiveAnOrder(shop);
            shop.world.objectStores.showOneCopy(PLAN.founders());
            SeenOrder order = ArchiveTest.placeOrders(shop, 1).getFirst().getOrders(0);
            shop.idle(90);

            PLAN.founders().forEach(shop.world.objectStores::end);
            return shop.readOnce(order).getHttpStatus();
        });

        assertThat(status).isEqualTo(200);
    }

    @Test
    void anOrderOutlastsTheLossOfItsFile() {
        int status = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            SeenOrder order = archiveAnOrder(shop).getOrders(0);

            shop.cutPower(() -> shop.world.objectStores.files().keySet().removeIf(name -> name.contains("/orders/")));
            shop.idle(90);
            return shop.readOnce(order).getHttpStatus();
        });

        assertThat(status).isEqualTo(200);
    }
}
