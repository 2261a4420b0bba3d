package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import org.junit.jupiter.api.Test;

/** Which orders may read {@code charge: unknown}, although they were sent after the last start of a node. */
class UnknownChargeTest {
    private static final Plan PLAN = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2);
    private static final List<Integer> FOLLOWERS = List.of(1, 2);
    private static final String FINDING = "no node has started since it was placed";

    @Test
    void oneThatALeaderWroteAfterBothItsPeersHadRestartedMay() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            FOLLOWERS.forEach(shop.world.fleet.cluster()::kill);
            FOLLOWERS.forEach(shop.world.fleet::startIfDead);

            assertThat(readUnanswered(shop, placeAtTheLeader(shop)).getCharge()).isEqualTo("unknown");
        });
    }

    @Test
    void notIfTheyRestartedInTurn() {
        assertThatThrownBy(() -> Shop.run(PLAN, new EveryTermIsCold(), shop -> {
                    for (int node : FOLLOWERS) {
                        shop.world.fleet.cluster().kill(node);
                        shop.world.fleet.startIfDead(node);
                        shop.awaitNodes();
                    }
                    FOLLOWERS.forEach(node -> shop.world.simulation.network().cut(node, 0));
                    Exchange.Builder request = placeAtTheLeader(shop);
                    shop.idle(5);
                    shop.world.simulation.network().heal();
                    readUnanswered(shop, request);
                }))
                .hasMessageContaining(FINDING);
    }

    @Test
    void norOneThatCameOnceTheShardServedAgain() {
        assertThatThrownBy(() -> Shop.run(PLAN, new EveryTermIsCold(), shop -> {
                    FOLLOWERS.forEach(shop.world.fleet.cluster()::kill);
                    FOLLOWERS.forEach(shop.world.fleet::startIfDead);
                    shop.awaitNodes();
                    Exchange.Builder request = placeAtTheLeader(shop);
                    shop.world.fleet.cluster().process(0).pause();
                    shop.idle(5);
                    shop.world.fleet.cluster().process(0).resume();
                    readUnanswered(shop, request);
                }))
                .hasMessageContaining(FINDING);
    }

    /** Returns the request, to be repeated. No provider will answer for it. */
    private static Exchange.Builder placeAtTheLeader(Shop shop) {
        shop.fail("refuse authorize", "refuse lookup");
        shop.world.simulation.runFor(Duration.ofNanos(2000));
        Exchange.Builder request =
                shop.world.shoppers.newOrder(shop.world.shoppers.customers().getLast());
        for (int click = 0; click < 10; click++) {
            shop.world.clients.shop(request.clone(), _ -> {});
        }
        shop.world.simulation.runFor(Duration.ofMillis(50));
        return request;
    }

    private static SeenOrder readUnanswered(Shop shop, Exchange.Builder request) {
        shop.awaitNodes();
        SeenOrder order = shop.read(shop.ask(request).getOrders(0));
        shop.heal();
        return order;
    }

    private static final class EveryTermIsCold implements Plant {
        @Override
        public Store store(Store store, Loop loop) {
            return new SameStore(store) {
                @Override
                public boolean isColdStart() {
                    return true;
                }
            };
        }
    }
}
