package larkspur.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.node.SealedTables;
import larkspur.platform.Disk;
import larkspur.replication.Machine;
import larkspur.storage.Merges;
import larkspur.storage.Sealing;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Whole clusters that seal every few orders. */
class SealingTest {
    private static final Plan PLAN = Shop.small(Duration.ofMinutes(1), Duration.ofSeconds(1), 2);

    /** No four of its letters occur elsewhere, so LZ4 leaves it whole. */
    private static final String SECRET = "qZxJvKwYpB";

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

    /** The key is written again before any merge has seen its delete, so its first row stays hidden in an old file. */
    @Test
    void aKeyThatHasExpiredAndBeenUsedAgainIsNotSweptForItsFirstOrder() {
        List<String> ids = BeyondARestoreTest.outcome(PLAN, SEALING, shop -> {
            shop.world.fleet.setKeyWindow(Duration.ofSeconds(10));
            Exchange.Builder order =
                    shop.world.shoppers.newOrder(shop.world.shoppers.customers().getLast());
            order.getPlaceBuilder().setKey("undated");
            Exchange first = shop.ask(order);
            shop.idle(20);
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
            ArchiveTest.awaitOrdersOnNodes(shop, 0);
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofDays(1)));
            shop.world.simulation.runUntil(
                    () -> !shop.world.fleet.leaders().rows().containsKey('k'), Duration.ofMinutes(1));
            String second = shop.decide(ArchiveTest.again(first)).getOrders(0).getId();

            shop.idle(60);

            return List.of(
                    first.getOrders(0).getId(),
                    second,
                    shop.decide(ArchiveTest.again(first)).getOrders(0).getId());
        });

        assertThat(ids.get(2)).isEqualTo(ids.get(1)).isNotEqualTo(ids.get(0));
    }

    private static Exchange.Builder dated(Shop shop, long millis) {
        Exchange.Builder order =
                shop.world.shoppers.newOrder(shop.world.shoppers.customers().getLast());
        order.getPlaceBuilder().setKey(new UUID(millis << 16 | 0x7000, Long.MIN_VALUE).toString());
        return order;
    }

    /** An order's sealed version must go from every replica, whatever has happened to its shard or its row since. */
    @ParameterizedTest
    @ValueSource(strings = {"refund", "split", "archive", "absence"})
    void anErasureReachesEverySealedFileAfterA(String event) {
        Shop.run(PLAN, SEALING, shop -> {
            shop.world.<JsonNode>insist(
                    "a setting",
                    then -> shop.world.clients.operate("PATCH", "/v1/settings", "{\"erase_within\": \"1m\"}", then));
            String customer = shop.world.shoppers.customers().getLast();
            Exchange.Builder order = shop.world.shoppers.newOrder(customer);
            order.getPlaceBuilder().getContentsBuilder().getShipToBuilder().setLine2(SECRET);
            Exchange placed = shop.ask(order);
            shop.idle(20);
            assertThat(filesWithSecret(shop)).hasSize(3).allMatch(path -> path.contains("/sealed-"));

            switch (event) {
                case "refund" -> shop.refund(placed.getOrders(0), "return", 1);
                case "split" -> shop.splitTo(2);
                case "archive" -> {
                    ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
                    ArchiveTest.awaitOrdersOnNodes(shop, 0);
                }
                default -> shop.world.fleet.cluster().kill(2);
            }
            shop.idle(10);
            assertThat(shop.decide(Clients.erasing(customer)).getHttpStatus()).isEqualTo(202);
            shop.idle(20);
            shop.world.fleet.startIfDead(2);
            shop.idle(60);

            assertThat(filesWithSecret(shop)).isEmpty();
        });
    }

    private static List<String> filesWithSecret(Shop shop) {
        return PLAN.founders().stream()
                .<Disk>map(shop.world.fleet.cluster()::disk)
                .flatMap(disk -> pathsUnder(disk, "stores").filter(path -> hasSecret(disk, path)))
                .toList();
    }

    private static Stream<String> pathsUnder(Disk disk, String path) {
        List<String> names = disk.list(path);
        return names.isEmpty() ? Stream.of(path) : names.stream().flatMap(name -> pathsUnder(disk, path + "/" + name));
    }

    private static boolean hasSecret(Disk disk, String path) {
        try (Disk.File file = disk.open(path)) {
            return new String(file.read(0, (int) file.size()), ISO_8859_1).contains(SECRET);
        }
    }

    static LongStream seeds() {
        return LongStream.range(32_000_000_000L, 32_000_000_006L);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @ValueSource(longs = {2_080_000_000_011L, 2_080_000_000_015L})
    void everyPromiseHolds(long seed) {
        SeedsTest.assertPassed(Run.of(seed));
    }
}
