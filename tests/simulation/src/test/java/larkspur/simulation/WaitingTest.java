package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import larkspur.load.Requests;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.Test;

/** What a waiting order says when nodes fail under it. */
class WaitingTest {
    @Test
    void anOrderGivesAReasonWhileThePaymentServiceHasNoMajority() {
        List<Integer> payment = List.of(3, 4, 5);
        List<Integer> others = List.of(0, 1, 2);
        Shop.run(6, Map.of("intake", others, "payment", payment, "stock", others, "shipping", others), shop -> {
            payment.forEach(shop.world.fleet.cluster()::kill);
            List<Exchange> waiting = shop.sell(1);
            shop.idle(10);
            assertThat(shop.read(waiting))
                    .isNotEmpty()
                    .allMatch(order -> order.getStatus().equals("pending")
                            && order.getReason().equals("delayed"));

            payment.forEach(shop.world.fleet::startIfDead);
            shop.awaitNodes();
        });
    }

    @Test
    void aWaitingReadWakesWhenItsOrderBecomesDelayed() {
        List<Integer> payment = List.of(3, 4, 5);
        List<Integer> others = List.of(0, 1, 2);
        Shop.run(6, Map.of("intake", others, "payment", payment, "stock", others, "shipping", others), shop -> {
            payment.forEach(shop.world.fleet.cluster()::kill);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);

            assertThat(nextVersion(shop, order, Duration.ofSeconds(12))).contains("delayed");
            payment.forEach(shop.world.fleet::startIfDead);
            shop.awaitNodes();
        });
    }

    @Test
    void aWaitingReadWakesWhenItsOrdersHoldExpires() {
        Shop.run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            shop.fail("refuse reserve");
            SeenOrder placed = shop.place(1).getFirst().getOrders(0);
            shop.idle(15);
            SeenOrder stuck = shop.read(placed);
            assertThat(stuck.getHold()).isEqualTo("held");

            assertThat(nextVersion(shop, stuck, Duration.ofSeconds(18))).contains("\"hold\":\"unknown\"");
            shop.heal();
        });
    }

    private static String nextVersion(Shop shop, SeenOrder order, Duration atMost) {
        String target = "/v1/customers/%s/orders/%s?after_version=%d&wait=60s"
                .formatted(order.getCustomer(), order.getId(), order.getVersion());
        return new HeldRequest(shop.world, 0, HttpRequest.get(target, Requests.bearer(Fleet.STOREFRONT_KEY)))
                .arrive()
                .awaitResponse(atMost)
                .text();
    }

    /** Each node leads the shard of its own number. The budget is 5 s. */
    @Test
    void aNewLeaderDoesNotChargeAYoungOrderWithItsOwnOlderOutage() {
        Shop.run(shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'hang'}]");
            Iterator<String> elsewhere = shop.world.shoppers.customers().stream()
                    .filter(customer -> shardOf(customer) != 0)
                    .iterator();
            for (int order = 0; order < 200; order++) {
                shop.world.clients.shop(shop.world.shoppers.newOrder(elsewhere.next()), _ -> {});
                shop.world.simulation.runFor(Duration.ofMillis(50));
            }
            String late = shop.world.shoppers.customers().stream()
                    .filter(customer -> shardOf(customer) == 0)
                    .findFirst()
                    .orElseThrow();
            List<Exchange> young = List.of(shop.ask(shop.world.shoppers.newOrder(late)));
            shop.world.fleet.cluster().kill(0);

            shop.idle(4);
            assertThat(shop.read(young)).extracting(SeenOrder::getStatus).containsExactly("pending");
            shop.idle(4);
            assertThat(shop.read(young)).extracting(SeenOrder::getStatus).containsExactly("stuck");

            shop.world.providers.put(PAYMENT, "faults", "[]");
            shop.world.fleet.startIfDead(0);
            shop.awaitNodes();
        });
    }

    private static int shardOf(String customer) {
        return Buckets.shardOf(Buckets.of(customer), 3);
    }
}
