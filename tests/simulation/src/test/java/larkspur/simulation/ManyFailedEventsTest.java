package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import larkspur.engine.transactions.TableByte;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import org.junit.jupiter.api.Test;

/** A step that has no state of an order must find out whether the order's start is being retried, before it passes a cancellation on. */
class ManyFailedEventsTest {
    private static final int ORDERS = 1500;
    private static final byte FAILED_EVENTS = TableByte.of(Plan.SERVICES.indexOf("payment"), 'F');

    private long rowsRead;

    @Test
    void aCancellationDoesNotReadEveryEventThatWaitsForAnotherTry() {
        Plant counting = new Plant() {
            @Override
            public Store store(Store store, Loop loop) {
                return new SameStore(store) {
                    @Override
                    public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) {
                        super.scan(from, to, (key, row) -> {
                            rowsRead += key.byteAt(0) == FAILED_EVENTS ? 1 : 0;
                            return visitor.test(key, row);
                        });
                    }
                };
            }
        };
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), counting, shop -> {
            World world = shop.world;
            world.fleet.poison().failEvents("payment", true);
            List<SeenOrder> placed = new ArrayList<>();
            for (int order = 0; order < ORDERS; order++) {
                world.clients.shop(
                        world.shoppers.newOrder(Fleet.POISONED_CUSTOMER),
                        answer -> placed.addAll(answer.getOrdersList()));
                world.simulation.runFor(Duration.ofNanos(500_000));
            }
            List.copyOf(placed).forEach(order -> world.clients.cancel(order, _ -> {}));
            shop.idle(1);
            world.fleet.poison().failEvents("payment", false);
            shop.awaitRest();

            assertThat(placed).hasSizeGreaterThan(1000);
            assertThat(rowsRead).isBetween((long) ORDERS, 20L * ORDERS);
        });
    }
}
