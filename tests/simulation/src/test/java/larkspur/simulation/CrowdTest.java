package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import larkspur.load.v1.Exchange;
import org.junit.jupiter.api.Test;

/** The small form of the scenario {@code mixed} in bench/stress, where floods and a crowd leave the nodes short of CPU. */
class CrowdTest {
    private static final int TRIES = 6;
    private static final int CROWD_A_SECOND = 100;

    private final World world =
            new World(1, Shop.small(Duration.ofMinutes(1), Duration.ofSeconds(1), 2000), Plant.NONE);
    private final Iterator<String> customers = world.shoppers.customers().iterator();

    @Test
    void aBystanderGetsADecisionWithinTheJavaClientsTries() {
        world.simulation.runFor(Duration.ofSeconds(5));
        // With a healthy peer, the shard would simply move there.
        world.plan.founders().forEach(node -> world.fleet.setOverloaded(node, true));
        crowdFor(4);
        Map<String, Exchange.Builder> waiting = new TreeMap<>();
        for (int bystander = 0; bystander < 10; bystander++) {
            waiting.computeIfAbsent(customers.next(), world.shoppers::newOrder);
        }

        for (int round = 0; round < TRIES; round++) {
            for (Exchange.Builder order : List.copyOf(waiting.values())) {
                world.clients.shop(order, answer -> {
                    if (answer.getHttpStatus() == 202) {
                        waiting.remove(answer.getCustomer());
                    }
                });
            }
            crowdFor(2);
            if (round == 0) {
                assertThat(waiting).as("those turned away as newcomers").hasSizeGreaterThan(8);
            }
        }

        assertThat(waiting).isEmpty();
    }

    private void crowdFor(int seconds) {
        for (int order = 0; order < seconds * CROWD_A_SECOND; order++) {
            world.clients.shop(world.shoppers.newOrder(customers.next()), _ -> {});
            world.simulation.runFor(Duration.ofSeconds(1).dividedBy(CROWD_A_SECOND));
        }
    }
}
