package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import larkspur.load.v1.Exchange;
import org.junit.jupiter.api.Test;

/** A UUIDv7 that is dated before keys which its shard has dropped, on a cluster with an archive. */
class DroppedKeysTest {
    private static final long LONG_AGO_MILLIS = 1_000_000_000_000L;
    private static final Plan PLAN = Shop.small(Duration.ofMinutes(1), Duration.ofSeconds(1), 2);

    @Test
    void itIsRefusedIfItHasHadAnOrderTakenIfItHasNotAndUndecidedWithoutTheArchive() {
        List<String> answers = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.fleet.setKeyWindow(Duration.ofSeconds(10));
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(5)));
            // They fill more than two pages of a search.
            List<Exchange> placed = IntStream.range(0, 220)
                    .mapToObj(serial -> shop.ask(order(shop, serial)))
                    .toList();
            shop.idle(180);

            PLAN.founders().forEach(node -> shop.world.objectStores.begin(node, ObjectStores.Trouble.DOWN));
            String withoutArchive =
                    shop.askOnce(ArchiveTest.again(placed.getFirst())).getProblem();
            PLAN.founders().forEach(shop.world.objectStores::end);
            return List.of(
                    withoutArchive,
                    shop.decide(ArchiveTest.again(placed.getFirst())).getProblem(),
                    shop.decide(ArchiveTest.again(placed.getLast())).getProblem(),
                    Integer.toString(shop.decide(order(shop, 220)).getHttpStatus()));
        });

        assertThat(answers).containsExactly("unavailable", "key_expired", "key_expired", "202");
    }

    private static Exchange.Builder order(Shop shop, int serial) {
        Exchange.Builder order = shop.world.shoppers.newOrder("regular");
        order.getPlaceBuilder().setKey(new UUID(LONG_AGO_MILLIS << 16 | 0x7000, Long.MIN_VALUE | serial).toString());
        return order;
    }
}
