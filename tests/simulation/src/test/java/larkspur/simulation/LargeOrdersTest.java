package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.Limits;
import larkspur.simulators.Provider;
import larkspur.testkit.Tap;
import org.junit.jupiter.api.Test;

/** Orders near the size limit, whose calls all end at once. */
class LargeOrdersTest {
    private static final int ORDERS = 600;
    private static final int LINES = 100;

    @Test
    void noEntryGrowsWithTheNumberOfCallsThatEndTogether() {
        int[] largest = {0};
        Plant measuring = new Plant() {
            @Override
            public Network network(int node, Network network, Loop loop) {
                return new Tap(network, (_, _, message) -> {
                    largest[0] = Math.max(largest[0], message.getSerializedSize());
                    return message;
                });
            }
        };
        Plan plan = Plan.scripted(
                List.of("", "", ""),
                1,
                10_000,
                Duration.ofMinutes(15),
                Duration.ofSeconds(10),
                Limits.PRODUCTION,
                ORDERS);
        Shop.run(plan, measuring, shop -> {
            shop.world.simulation.setTickPeriod(Duration.ofMillis(12));
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'hang'}]");
            for (String customer : shop.world.shoppers.customers()) {
                placeUntilAnswered(shop.world, large(shop.world.shoppers.newOrder(customer)));
                shop.world.simulation.runFor(Duration.ofNanos(500_000));
            }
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
        assertThat(largest[0]).isBetween(LINES * 250, 3 << 20);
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
