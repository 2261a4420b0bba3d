package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.SeenOrder;
import larkspur.replication.Limits;
import larkspur.simulators.v1.Call;
import org.junit.jupiter.api.Test;

/** Waiting orders keep up while a provider is at its capacity, or down. */
class SlowWaitsTest {
    private static final int CUSTOMERS = 200;
    private static final Plan PLAN = Plan.scripted(
            List.of("", "", ""),
            1,
            1_000_000,
            Duration.ofMinutes(15),
            Duration.ofSeconds(1),
            Limits.PRODUCTION,
            CUSTOMERS);

    private int orders;

    @Test
    void aRenewalThatHasVoidedItsHoldGetsANewOneDuringASale() {
        List<String> calls = Shop.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':100}");
            SeenOrder order = WaitsTest.place(shop, "confirm", Duration.ofDays(30), "cancel");
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0,'capacity':8}");
            shop.idle(70);
            for (int seconds = 0; !executedFor(shop, order).contains("void"); seconds++) {
                assertThat(seconds).as("the time until the renewal").isLessThan(100);
                sellForASecond(shop);
            }
            for (int seconds = 0; seconds < 30; seconds++) {
                sellForASecond(shop);
            }
            List<String> duringTheSale = executedFor(shop, order);

            shop.world.providers.put(PAYMENT, "settings", "{'capacity':0}");
            WaitsTest.pass(shop, order);
            shop.idle(120);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            return duringTheSale;
        });

        assertThat(calls).endsWith("void", "authorize");
    }

    @Test
    void voidsDoNotOutrunTheHoldsThatReplaceThem() {
        int mostWithoutAHold = Shop.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':200}");
            List<SeenOrder> waiting = Stream.generate(
                            () -> WaitsTest.waiting(shop, nextCustomer(), "confirm", Duration.ofDays(30), "cancel"))
                    .limit(60)
                    .map(request -> shop.ask(request).getOrders(0))
                    .toList();
            shop.idle(3);
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0,'capacity':8}");
            shop.idle(160);
            int most = 0;
            for (int seconds = 0; seconds < 60; seconds++) {
                sellForASecond(shop);
                int without = (int) waiting.stream()
                        .filter(order -> executedFor(shop, order).getLast().equals("void"))
                        .count();
                most = Math.max(most, without);
            }

            shop.world.providers.put(PAYMENT, "settings", "{'capacity':0}");
            shop.idle(60);
            waiting.forEach(order -> WaitsTest.pass(shop, order));
            shop.idle(60);
            shop.awaitRest();
            return most;
        });

        assertThat(mostWithoutAHold).isBetween(1, 15);
    }

    @Test
    void aNodeHandlesAHundredTimeoutsASecondInAnOutage() {
        long inFiveSeconds = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            while (orders < 2500) {
                LargeOrdersTest.placeUntilAnswered(
                        shop.world, WaitsTest.waiting(shop, nextCustomer(), "stock", Duration.ofSeconds(10), "pass"));
                shop.world.simulation.runFor(Duration.ofMillis(2));
            }
            shop.idle(2);
            assertThat(shop.backlog("waiting")).isEqualTo(orders);
            shop.takeDown(WAREHOUSE);
            shop.idle(10);
            long overdue = shop.await(
                            "/v1/cluster",
                            status -> status.at("/backlog/waiting").asLong() < 1400)
                    .at("/backlog/waiting")
                    .asLong();

            shop.idle(5);

            long left = shop.backlog("waiting");
            return left == 0 ? orders : overdue - left;
        });

        assertThat(inFiveSeconds).isGreaterThan(450);
    }

    private void sellForASecond(Shop shop) {
        for (int order = 0; order < 10; order++) {
            shop.world.clients.shop(shop.world.shoppers.newOrder(nextCustomer()), _ -> {});
            shop.world.simulation.runFor(Duration.ofMillis(100));
        }
    }

    private String nextCustomer() {
        return "customer-" + orders++ % CUSTOMERS;
    }

    private static List<String> executedFor(Shop shop, SeenOrder order) {
        return shop.world.providers.calls().stream()
                .filter(call -> call.getExecuted() && call.getOrder().equals(order.getId()))
                .sorted(Comparator.comparingLong(Call::getExecutedMicros))
                .map(Call::getOperation)
                .toList();
    }
}
