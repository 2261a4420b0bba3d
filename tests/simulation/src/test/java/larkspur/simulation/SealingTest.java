package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.node.SealedTables;
import larkspur.replication.Machine;
import larkspur.storage.Merges;
import larkspur.storage.Sealing;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whole clusters that seal every few orders. */
class SealingTest {
    private static final Plan PLAN = Shop.small(Duration.ofMinutes(1), Duration.ofSeconds(1), 2);

    /** Each row gets a file of its own, so that no neighbour's date can keep a look-up from skipping it. */
    private static final Plant SEALING = new Plant() {
        @Override
        public Machine machine(Machine machine) {
            Executor thread = machine.threads().apply("merges");
            return machine.with(new SortedEngine(
                    machine.disk(), new Merges(thread, thread, _ -> false), new Sealing(SealedTables.all(), 1, 2, 1)));
        }
    };

    @Test
    void aSealedKeyReturnsItsOrderWhateverItsDate() {
        Shop.run(PLAN, SEALING, shop -> {
            Exchange first = shop.ask(
                    shop.world.shoppers.newOrder(shop.world.shoppers.customers().getLast()));
            long now = first.getAnsweredMicros() / 1000;
            List<Exchange> placed = Stream.concat(
                            Stream.of(first),
                            LongStream.of(-3000, 0, 1, 365, 367, 3000)
                                    .map(days -> now + Duration.ofDays(days).toMillis())
                                    .mapToObj(millis -> shop.ask(dated(shop, millis))))
                    .toList();
            shop.idle(30);

            assertThat(SealedCopies.byStore(shop.world.fleet).get("orders-0"))
                    .hasSize(3)
                    .allSatisfy(names -> assertThat(names).hasSize(2 * placed.size()));
            assertThat(placed)
                    .allSatisfy(order -> assertThat(shop.decide(ArchiveTest.again(order))
                                    .getOrders(0)
                                    .getId())
                            .isEqualTo(order.getOrders(0).getId()));
        });
    }

    private static Exchange.Builder dated(Shop shop, long millis) {
        Exchange.Builder order =
                shop.world.shoppers.newOrder(shop.world.shoppers.customers().getLast());
        order.getPlaceBuilder().setKey(new UUID(millis << 16 | 0x7000, Long.MIN_VALUE).toString());
        return order;
    }

    static LongStream seeds() {
        return LongStream.range(32_000_000_000L, 32_000_000_006L);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyPromiseHolds(long seed) {
        SeedsTest.assertPassed(Run.of(seed));
    }
}
