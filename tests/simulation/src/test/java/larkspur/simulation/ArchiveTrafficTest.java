package larkspur.simulation;

import static larkspur.simulation.ArchiveTest.AGE;
import static larkspur.simulation.ArchiveTest.REGULAR;
import static larkspur.simulation.ArchiveTest.archiveAfter;
import static larkspur.simulation.ArchiveTest.awaitOrdersOnNodes;
import static larkspur.simulation.ArchiveTest.placeOrders;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import org.junit.jupiter.api.Test;

/** Which lists call the archive's store. The nodes have just restarted, so they remember none of its indexes. */
class ArchiveTrafficTest {
    /** Its keys begin with the same three bytes as the regular's. */
    private static final String NEIGHBOUR = "neighbour-5157752";

    @Test
    void customersWithNothingArchivedCostNoRead() {
        Shop.run(shop -> {
            archiveSomeOrders(shop);

            for (int stranger = 0; stranger < 100; stranger++) {
                assertThat(readsOfList(shop, "stranger-" + stranger, 20, 0)).isZero();
            }
            assertThat(readsOfList(shop, NEIGHBOUR, 20, 0)).isZero();
            assertThat(readsOfList(shop, REGULAR, 20, 5)).isPositive();
        });
    }

    @Test
    void aPageThatIsFullOfNewerOrdersCostsNoRead() {
        Shop.run(shop -> {
            archiveSomeOrders(shop);
            placeOrders(shop, 4);

            assertThat(readsOfList(shop, REGULAR, 3, 3)).isZero();
            assertThat(readsOfList(shop, REGULAR, 5, 5)).isPositive();
        });
    }

    @Test
    void customersWithNothingArchivedAreListedAfterASplitWhileTheArchiveHangs() {
        Shop.run(shop -> {
            archiveSomeOrders(shop);
            shop.splitTo(2 * shop.world.plan.shards());
            shop.world
                    .plan
                    .founders()
                    .forEach(node -> shop.world.objectStores.begin(node, ObjectStores.Trouble.HANGING));

            assertThat(readsOfList(shop, NEIGHBOUR, 20, 0)).isZero();

            shop.world.plan.founders().forEach(shop.world.objectStores::end);
            assertThat(ArchiveTest.list(shop, 20)).hasSize(5);
        });
    }

    private static void archiveSomeOrders(Shop shop) {
        shop.world.objectStores.checkEvery(Duration.ofDays(7));
        archiveAfter(shop, Optional.of(AGE));
        placeOrders(shop, 5);
        shop.place(40);
        awaitOrdersOnNodes(shop, 0);
        archiveAfter(shop, Optional.of(Duration.ofHours(1)));
        shop.idle(30);
    }

    private static long readsOfList(Shop shop, String customer, int limit, int orders) {
        long before = shop.world.objectStores.reads();
        Exchange page = shop.askOnce(Exchange.newBuilder()
                .setCustomer(customer)
                .setList(ListPage.newBuilder().setLimit(limit)));
        assertThat(page.getHttpStatus()).isEqualTo(200);
        assertThat(page.getOrdersList()).hasSize(orders);
        return shop.world.objectStores.reads() - before;
    }
}
