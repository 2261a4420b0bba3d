package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import larkspur.load.v1.Exchange;
import larkspur.replication.Machine;
import larkspur.storage.Merges;
import larkspur.storage.SortedEngine;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** The workload steady, scaled down. It counts rows and log files; bench/dead-letters weighs the stores and the heap. */
class GrowthTest {
    private static final int WINDOW_SECONDS = 8;
    private static final int ARCHIVE_AFTER_SECONDS = 2;
    /** The simulated archive's batches are so small that it can't keep up with a sale, so with it orders come in bursts. */
    private static final int BURST_SECONDS = 2;

    private static final int KEYS_A_BURST = BURST_SECONDS * Shop.ORDERS_A_SECOND;

    private static final char ORDERS = 'o';
    private static final char KEYS = 'k';
    /** Only earlier releases write these. */
    private static final char KEYS_IN_EPOCHS = 'f';
    /** The archive's slices, which stand for a dozen orders each here, and for half a million on a real node. */
    private static final char SLICES = 'x';
    /** Which batches took whose orders. It grows with customers, up to a bound, and with batches, which have a few orders each here. */
    private static final char PROVENANCE = 'y';

    /** The origin of its index, and the summary of its file. */
    private static final int ROWS_A_BATCH = 2;

    /** The row with the inbox's marks. */
    private static final char INBOX = 'H';

    /** The stand-in keeps nothing that was fetched, so each step of the archive's sweep would take it all its 128 fetches, or 300 ms. */
    private static final Plant REAL_ENGINE = new Plant() {
        @Override
        public Machine machine(Machine machine) {
            Executor thread = machine.threads().apply("merges");
            return machine.with(new SortedEngine(machine.disk(), new Merges(thread, thread, _ -> false)));
        }
    };

    @Test
    void withNoArchiveOnlyOrdersAndTheirKeysGrow() {
        Shop.run(shop -> {
            Exchange oldest = start(shop);
            Map<Character, Integer> early = rowsAtRest(shop);
            assertThat(early.get(INBOX)).isPositive();
            for (int window = 0; window < 6; window++) {
                shop.sell(WINDOW_SECONDS);
                // The run fills over 200 segments. Those beyond the kept ones wait for a checkpoint.
                assertThat(shop.world.fleet.cluster().disk(0).segments())
                        .hasSizeLessThan(2 * SimulatedCluster.SMALL.keptSegments());
            }
            assertSameOrder(shop, oldest);

            int accepted = (int) shop.backlog("accepted");
            early.putAll(Map.of(ORDERS, accepted, KEYS, accepted));
            assertThat(rowsAtRest(shop)).isEqualTo(early).doesNotContainKey(KEYS_IN_EPOCHS);
            assertSameOrder(shop, oldest);
        });
    }

    @Test
    void withAnArchiveKeysFollowTheirOrdersAWindowLater() {
        Shop.run(3, Map.of(), REAL_ENGINE, shop -> {
            shop.world.objectStores.neverStall();
            shop.world.objectStores.archiveAfter(Optional.of(Duration.ofSeconds(ARCHIVE_AFTER_SECONDS)));
            Exchange oldest = start(shop);
            Map<Character, Integer> early = rowsAtRest(shop);
            for (int burst = 0; burst < 4; burst++) {
                long before = shop.backlog("accepted");
                Exchange recent = shop.sell(BURST_SECONDS).getLast();
                // Until a second before the burst's first key may expire, and then its last.
                shop.idle(ARCHIVE_AFTER_SECONDS + WINDOW_SECONDS - BURST_SECONDS - 1);
                Map<Character, Integer> rows = shop.world.fleet.leaders().rows();
                assertThat(rows).doesNotContainKeys(ORDERS, KEYS_IN_EPOCHS);
                // A shopper who gives up at once may leave no order.
                int placed = (int) (shop.backlog("accepted") - before);
                assertThat(rows.get(KEYS)).isBetween(placed, 2 * KEYS_A_BURST);
                shop.idle(BURST_SECONDS);
                assertSameOrder(shop, recent);
            }

            Map<Character, Integer> late = rowsAtRest(shop);
            early.put(SLICES, late.get(SLICES));
            early.put(PROVENANCE, late.get(PROVENANCE));
            assertThat((long) late.get(PROVENANCE))
                    .isLessThanOrEqualTo(
                            shop.world.plan.shards() + shop.backlog("accepted") + ROWS_A_BATCH * batches(shop));
            assertThat(late).isEqualTo(early).doesNotContainKeys(ORDERS, KEYS, KEYS_IN_EPOCHS);
            assertThat(shop.read(List.of(oldest)).getFirst().getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void withAnArchiveWhoseWritesStallKeysStillGoWithinTwoWindowsOfTheirOrders() {
        Shop.run(shop -> {
            shop.world.objectStores.archiveAfter(Optional.of(Duration.ofSeconds(ARCHIVE_AFTER_SECONDS)));
            start(shop);
            for (int burst = 0; burst < 4; burst++) {
                Exchange recent = shop.sell(BURST_SECONDS).getLast();
                shop.idle(ARCHIVE_AFTER_SECONDS + WINDOW_SECONDS - 1);
                assertSameOrder(shop, recent);
                for (int seconds = 0;
                        seconds < 60 && shop.world.fleet.leaders().rows().containsKey(ORDERS);
                        seconds++) {
                    shop.idle(1);
                }
                assertThat(shop.world.fleet.leaders().rows()).doesNotContainKeys(ORDERS, KEYS_IN_EPOCHS);
                assertThat(shop.world.fleet.leaders().rows().getOrDefault(KEYS, 0))
                        .isLessThanOrEqualTo(2 * KEYS_A_BURST);
            }
            shop.idle(2 * WINDOW_SECONDS + 1);
            assertThat(shop.world.fleet.leaders().rows()).doesNotContainKeys(KEYS, KEYS_IN_EPOCHS);
        });
    }

    @Test
    void aCustomersArchivedOrdersLeaveOneRowAndTwoForEachBatch() {
        ArchiveTest.withArchivedOrder((shop, _) -> {
            ArchiveTest.placeOrders(shop, 100);
            ArchiveTest.awaitOrdersOnNodes(shop, 0);

            assertThat(batches(shop)).isLessThan(50);
            // The list of the shard's slices shares the table.
            assertThat(shop.world.fleet.leaders().rows())
                    .containsEntry(PROVENANCE, 2 + ROWS_A_BATCH * (int) batches(shop));
        });
    }

    private static long batches(Shop shop) {
        return shop.world.objectStores.files().keySet().stream()
                .filter(name -> name.contains("/index/"))
                .count();
    }

    /** Returns the first order's request. */
    private static Exchange start(Shop shop) {
        shop.world.fleet.setKeyWindow(Duration.ofSeconds(WINDOW_SECONDS));
        shop.awaitNodes();
        return shop.sell(1).getFirst();
    }

    private static void assertSameOrder(Shop shop, Exchange placed) {
        Exchange.Builder again =
                Exchange.newBuilder().setCustomer(placed.getCustomer()).setPlace(placed.getPlace());
        assertThat(shop.ask(again).getOrders(0).getId())
                .isEqualTo(placed.getOrders(0).getId());
    }

    /** Once the last key has expired. */
    private static Map<Character, Integer> rowsAtRest(Shop shop) {
        shop.idle(2 * (ARCHIVE_AFTER_SECONDS + WINDOW_SECONDS) + 1);
        return shop.world.fleet.leaders().rows();
    }
}
