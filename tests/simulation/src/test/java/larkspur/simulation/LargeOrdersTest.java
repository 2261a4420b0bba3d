package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.Exchange;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.Limits;
import larkspur.simulators.Provider;
import larkspur.testkit.Tap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders near the size limit, whose calls all end at once. */
class LargeOrdersTest {
    private static final int ORDERS = 600;
    private static final int STUCK_ORDERS = 150;
    private static final int LINES = 100;

    private int largest;

    private final Plant measuring = new Plant() {
        @Override
        public Network network(int node, Network network, Loop loop) {
            return new Tap(network, (_, _, message) -> {
                largest = Math.max(largest, message.getSerializedSize());
                return message;
            });
        }
    };

    @ParameterizedTest
    @CsvSource({"authorize, false", "book, true"})
    void noEntryGrowsWithTheNumberOfStuckOrdersThatAreRestoredAndReplayed(String refused, boolean apart) {
        Plan plan = plan(Duration.ofSeconds(20), STUCK_ORDERS);
        Shop.run(
                apart ? plan.with(Map.of("payment", List.of(0, 1, 2), "shipping", List.of(0, 1, 2)), List.of()) : plan,
                measuring,
                shop -> {
                    shop.fail("refuse " + refused);
                    placeAll(shop);
                    shop.idle(60);
                    assertThat(shop.backlog("stuck")).isEqualTo(STUCK_ORDERS);
                    shop.restore(shop.world.backups.take());
                    shop.heal();
                    shop.post("/v1/replays", "{}");
                    shop.idle(60);
                    shop.awaitRest();
                    assertThat(shop.backlog("stuck")).isZero();
                });

        assertThat(largest).isBetween(LINES * 250, 3 << 20);
    }

    @Test
    void noEntryGrowsWithTheNumberOfCallsThatEndTogether() {
        Shop.run(plan(Duration.ofMinutes(15), ORDERS), measuring, shop -> {
            shop.world.simulation.setTickPeriod(Duration.ofMillis(12));
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'hang'}]");
            placeAll(shop);
            // The calls time out while their leader stands still, so they all end in one tick.
            shop.world.simulation.runFor(Duration.ofMillis(9650));
            shop.world.fleet.cluster().process(0).pause();
            shop.world.simulation.runFor(Duration.ofMillis(450));
            shop.world.fleet.cluster().process(0).resume();
            shop.idle(2);
            shop.heal();
            shop.awaitRest();
            assertThat(shop.backlog("settled")).isEqualTo(ORDERS);
        });
        assertThat(largest).isBetween(LINES * 250, 3 << 20);
    }

    private static Plan plan(Duration retryBudget, int orders) {
        return Plan.scripted(
                List.of("", "", ""), 1, 10_000, retryBudget, Duration.ofSeconds(10), Limits.PRODUCTION, orders);
    }

    private static void placeAll(Shop shop) {
        for (String customer : shop.world.shoppers.customers()) {
            placeUntilAnswered(shop.world, large(shop.world.shoppers.newOrder(customer)));
            shop.world.simulation.runFor(Duration.ofNanos(500_000));
        }
    }

    /** Some callers hang up early, and an order that is still waiting for room is then dropped. */
    static void placeUntilAnswered(World world, Exchange.Builder order) {
        world.clients.shop(order, answer -> {
            if (answer.getHttpStatus() == 0) {
                placeUntilAnswered(world, order);
            }
        });
    }

    private static Exchange.Builder large(Exchange.Builder order) {
        var contents = order.getPlaceBuilder().getContentsBuilder();
        while (contents.getLinesCount() < LINES) {
            contents.addLines(contents.getLines(0).toBuilder().setSku(contents.getLinesCount() + "x".repeat(250)));
        }
        return order;
    }
}
