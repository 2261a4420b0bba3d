package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.Outcome;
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
        overload();
        Map<String, Exchange.Builder> waiting = newOrders(10);

        for (int round = 0; round < TRIES; round++) {
            send(waiting, answer -> answer.getHttpStatus() == 202);
            if (round == 0) {
                assertThat(waiting).as("those turned away as newcomers").hasSizeGreaterThan(8);
            }
        }

        assertThat(waiting).isEmpty();
    }

    @Test
    void aCrowdThatAllComesBackGetsDecisions() {
        overload();
        Map<String, Exchange.Builder> waiting = newOrders(200);

        for (int round = 0; round < TRIES; round++) {
            send(waiting, answer -> Outcome.of(answer) != Outcome.UNKNOWN);
        }

        assertThat(waiting.keySet()).isEmpty();
    }

    private void overload() {
        world.simulation.runFor(Duration.ofSeconds(5));
        // With a healthy peer, the shard would simply move there.
        world.plan.founders().forEach(node -> world.fleet.setOverloaded(node, true));
        crowdFor(4);
    }

    private Map<String, Exchange.Builder> newOrders(int count) {
        Map<String, Exchange.Builder> byCustomer = new TreeMap<>();
        for (int shopper = 0; shopper < count; shopper++) {
            byCustomer.computeIfAbsent(customers.next(), world.shoppers::newOrder);
        }
        return byCustomer;
    }

    private void send(Map<String, Exchange.Builder> waiting, Predicate<Exchange> endsTheWait) {
        for (Exchange.Builder order : List.copyOf(waiting.values())) {
            world.clients.shop(order, answer -> {
                if (endsTheWait.test(answer)) {
                    waiting.remove(answer.getCustomer());
                }
            });
        }
        crowdFor(2);
    }

    private void crowdFor(int seconds) {
        for (int order = 0; order < seconds * CROWD_A_SECOND; order++) {
            world.clients.shop(world.shoppers.newOrder(customers.next()), _ -> {});
            world.simulation.runFor(Duration.ofSeconds(1).dividedBy(CROWD_A_SECOND));
        }
    }
}
