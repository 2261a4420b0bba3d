package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulation.Sale.Order;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The cluster is in trouble and the providers are not, so nothing may blame them. */
class LostPeersTest {
    /** An election may take this long, and a gate that has closed takes longer to open. */
    private static final double OVERHEAD_LIMIT_SECONDS = 1;

    private static final List<Integer> STEPS = List.of(3, 4, 5);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNodeWhosePeersFreezeDoesNotTakeItsProvidersForDown(int awake) {
        Sale.run(3, 200, sale -> {
            List<SimulatedProcess> peers = Stream.of(awake + 1, awake + 2)
                    .map(node -> sale.world.fleet.cluster().process(node % 3))
                    .toList();
            sale.useUsualLatencies();
            sale.sellUntil(5);
            peers.forEach(SimulatedProcess::pause);
            List<JsonNode> down = new ArrayList<>();
            for (int second = 6; second <= 17; second++) {
                sale.sellUntil(second);
                // An operator's console asks, and a gate judges its calls when it is asked.
                sale.world.clients.operate("GET", "/v1/cluster", "", status -> {
                    if (status != null) {
                        status.findValues("down_operations").forEach(operations -> operations.forEach(down::add));
                    }
                });
            }
            peers.forEach(SimulatedProcess::resume);
            sale.sellUntil(20);
            List<Order> orders = sale.settled();
            double worst = orders.stream()
                    .filter(order -> order.acceptedAt() > 17)
                    .mapToDouble(Order::overhead)
                    .max()
                    .orElseThrow();

            assertThat(down).as("operations that a gate took for down").isEmpty();
            assertThat(sale.placings().stream()
                            .flatMap(placing -> placing.getOrdersList().stream())
                            .map(SeenOrder::getReason)
                            .distinct())
                    .containsOnly("");
            assertThat(worst)
                    .as("the longest needless wait of an order that was accepted afterwards")
                    .isLessThan(OVERHEAD_LIMIT_SECONDS);
        });
    }

    @Test
    void anOrderWhoseStepHasNoNodesReadsDelayed() {
        Shop.run(stepsApart(Duration.ofMinutes(15)), Plant.NONE, shop -> {
            STEPS.forEach(shop.world.fleet.cluster()::kill);
            List<Exchange> waiting = shop.place(3);
            shop.idle(12);

            assertThat(shop.read(waiting)).extracting(SeenOrder::getReason).containsOnly("delayed");
            STEPS.forEach(shop.world.fleet::startIfDead);
        });
    }

    /** The step lives for the first round only. A budget of 5 s would end in the third or the fourth. */
    @Test
    void anOrderWhoseStepHasNoNodesCountsNoRoundsPastItsBudget() {
        Shop.run(stepsApart(Duration.ofSeconds(5)), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse','match':'tok_'}]");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            STEPS.forEach(shop.world.fleet.cluster()::kill);
            shop.heal();
            shop.idle(100);

            assertThat(shop.read(order).getAttempt()).isEqualTo(2);
            STEPS.forEach(shop.world.fleet::startIfDead);
        });
    }

    private static Plan stepsApart(Duration retryBudget) {
        return Plan.scripted(
                        Collections.nCopies(6, ""),
                        1,
                        1000,
                        retryBudget,
                        Duration.ofSeconds(10),
                        SimulatedCluster.SMALL,
                        4)
                .with(
                        Map.of("intake", List.of(0, 1, 2), "payment", STEPS, "stock", STEPS, "shipping", STEPS),
                        List.of());
    }
}
