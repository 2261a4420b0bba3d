package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.Exchange;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** The workload steady, scaled down. It counts rows and log files; bench/dead-letters weighs RocksDB and the heap. */
class GrowthTest {
    private static final int WINDOW_SECONDS = 8;
    private static final int KEYS_A_WINDOW = WINDOW_SECONDS * Shop.ORDERS_A_SECOND;

    private static final char ORDERS = 'o';
    private static final char FINISHED_ORDERS_KEYS = 'f';
    /** The row with the inbox's marks. */
    private static final char INBOX = 'H';

    @Test
    void everythingButTheOrdersLevelsOff() {
        Shop.run(shop -> {
            shop.world.fleet.setKeyWindow(Duration.ofSeconds(WINDOW_SECONDS));
            shop.awaitNodes();
            Exchange oldest = shop.sell(1).getFirst();
            Map<Character, Integer> early = rowsAtRest(shop);
            assertThat(early.get(INBOX)).isPositive();

            Exchange recent = oldest;
            for (int window = 0; window < 6; window++) {
                recent = shop.sell(WINDOW_SECONDS).getLast();
                assertThat(shop.world.fleet.leaders().rows().get(FINISHED_ORDERS_KEYS))
                        .isBetween(KEYS_A_WINDOW * 9 / 10, 2 * KEYS_A_WINDOW);
                // The run fills over 200 segments. Those beyond the kept ones wait for a checkpoint.
                assertThat(shop.world.fleet.cluster().disk(0).list("log"))
                        .hasSizeLessThan(2 * SimulatedCluster.SMALL.keptSegments());
            }
            shop.idle(WINDOW_SECONDS - 1);
            Exchange.Builder again =
                    Exchange.newBuilder().setCustomer(recent.getCustomer()).setPlace(recent.getPlace());
            assertThat(shop.ask(again).getOrders(0).getId())
                    .isEqualTo(recent.getOrders(0).getId());

            early.put(ORDERS, (int) shop.backlog("accepted"));
            assertThat(rowsAtRest(shop)).isEqualTo(early).doesNotContainKey(FINISHED_ORDERS_KEYS);
            assertThat(shop.read(List.of(oldest)).getFirst().getCharge()).isEqualTo("charged");
        });
    }

    /** Once the last key has expired. */
    private static Map<Character, Integer> rowsAtRest(Shop shop) {
        shop.idle(2 * WINDOW_SECONDS + 1);
        return shop.world.fleet.leaders().rows();
    }
}
