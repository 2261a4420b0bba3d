package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BiPredicate;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.Units;
import larkspur.platform.Loop;
import larkspur.replication.Limits;
import larkspur.replication.Store;
import larkspur.testkit.KnownFailure;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Work must be bounded by its bytes, and not only by its count of orders. */
class UnboundedWorkTest {
    private static final int LINES = 100;

    /** Finds the most that a leader reads of its rows without letting its node do anything else. */
    private static final class ReadsAtOnce implements Plant {
        long mostBytes;
        long allBytes;

        @Override
        public Store store(Store store, Loop loop) {
            return new SameStore(store) {
                private long bytes;

                @Override
                public @Nullable ByteString get(ByteString key) {
                    ByteString row = super.get(key);
                    count(row == null ? 0 : row.size());
                    return row;
                }

                @Override
                public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) {
                    super.scan(from, to, (key, row) -> {
                        count(row.size());
                        return visitor.test(key, row);
                    });
                }

                private void count(int more) {
                    if (bytes == 0 && more > 0) {
                        loop.execute(() -> bytes = 0);
                    }
                    bytes += more;
                    allBytes += more;
                    mostBytes = Math.max(mostBytes, bytes);
                }
            };
        }
    }

    @Test
    void aPageOfTheExportEndsEarlyIfItsOrdersHaveLargeRefunds() {
        int orders = 40;
        int onThePage = BeyondARestoreTest.outcome(plan(orders), Plant.NONE, shop -> {
            Instant start = shop.world.story.now().minusSeconds(1);
            List<SeenOrder> placed = shop.world.shoppers.customers().stream()
                    .map(customer -> shop.ask(large(shop, customer, 1)).getOrders(0))
                    .toList();
            shop.awaitRest();
            for (SeenOrder order : placed) {
                for (int refund = 0; refund < 30; refund++) {
                    Exchange.Builder request = Clients.refunding(order, "refund-" + refund, 1);
                    for (int line = 0; line < LINES; line++) {
                        request.getReadBuilder()
                                .getRefundBuilder()
                                .addLines(Units.newBuilder().setLine(line).setQuantity(1));
                    }
                    assertThat(shop.decide(request).getHttpStatus()).isEqualTo(202);
                }
            }
            shop.awaitRest();

            JsonNode page = shop.get("/v1/orders?limit=1000&changed_from=" + start + "&changed_before="
                    + shop.world.story.now().plusSeconds(1));
            return page.required("orders").size();
        });

        assertThat(onThePage).isPositive().isLessThan(orders);
    }

    @Test
    void anExportThatPassesOverLargeOrdersReadsThemInSteps() {
        ReadsAtOnce reads = new ReadsAtOnce();
        long mostBytes = BeyondARestoreTest.outcome(plan(400), reads, shop -> {
            shop.world.shoppers.customers().forEach(customer -> shop.ask(large(shop, customer, 250)));
            shop.awaitRest();
            shop.idle(10);
            Instant later = shop.world.story.now();
            reads.mostBytes = 0;

            JsonNode page = shop.get("/v1/orders?changed_from=" + later + "&changed_before=" + later.plusSeconds(1));

            assertThat(page.required("orders")).isEmpty();
            return reads.mostBytes;
        });

        assertThat(mostBytes).isBetween(1L << 20, 3L << 20);
    }

    /** A step of a division reads about 1 MiB. */
    @Test
    void aSplitReadsLargeStuckOrdersInSteps() {
        assertThat(splitLargeStuckOrders().mostBytes).isLessThan(3 << 20);
    }

    @Test
    @ExpectedToFail(value = "Each half reads whole rows before it serves", withExceptions = KnownFailure.class)
    void aSplitTakesNoLongerForLargeStuckOrders() {
        long allBytes = splitLargeStuckOrders().allBytes;

        KnownFailure.of(() -> assertThat(allBytes).isLessThan(3 << 20));
    }

    private static ReadsAtOnce splitLargeStuckOrders() {
        int orders = 400;
        ReadsAtOnce reads = new ReadsAtOnce();
        return BeyondARestoreTest.outcome(plan(orders), reads, shop -> {
            shop.fail("refuse authorize");
            shop.world.shoppers.customers().forEach(customer -> shop.ask(large(shop, customer, 250)));
            shop.await("/v1/cluster", status -> status.at("/backlog/stuck").asLong() == orders);
            shop.idle(70);
            reads.mostBytes = 0;
            reads.allBytes = 0;

            shop.splitTo(2);

            assertThat(shop.backlog("stuck")).isEqualTo(orders);
            // What follows the script reads every order.
            ReadsAtOnce inTheSplit = new ReadsAtOnce();
            inTheSplit.mostBytes = reads.mostBytes;
            inTheSplit.allBytes = reads.allBytes;
            return inTheSplit;
        });
    }

    private static Plan plan(int customers) {
        return Plan.scripted(
                List.of("", "", ""),
                1,
                10_000,
                Duration.ofSeconds(5),
                Duration.ofSeconds(1),
                Limits.PRODUCTION,
                customers);
    }

    private static Exchange.Builder large(Shop shop, String customer, int skuLetters) {
        Exchange.Builder order = shop.world.shoppers.newOrder(customer);
        var contents = order.getPlaceBuilder().getContentsBuilder().clearLines();
        for (int line = 0; line < LINES; line++) {
            contents.addLinesBuilder()
                    .setSku(line + "x".repeat(skuLetters))
                    .setQuantity(30)
                    .setUnitPrice(10);
        }
        return order;
    }
}
