package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.Exchange;
import org.junit.jupiter.api.Test;

/** What a change of leader costs the providers. Every authorization takes half a second, so a hundred are in flight. */
class HandOverTest {
    private static final String SLOW = "{'latency_ms':{'authorize':{'p50':500,'p99':500}}}";

    @Test
    void aLeaderThatStaysAlivePassesOnItsAnswers() {
        Shop.run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", SLOW);
            shop.world.fleet.cluster().kill(0);
            shop.idle(3);
            shop.sell(2);
            shop.world.fleet.startIfDead(0);
            shop.sell(3);

            assertThat(shop.world.fleet.leaders().leads(0, shop.world.plan.groupOf("payment", 0)))
                    .isTrue();
            shop.awaitRest();
            assertThat(shop.world.providers.calls())
                    .filteredOn(call -> call.getOperation().equals("lookup"))
                    .hasSizeLessThan(3);
        });
    }

    @Test
    void theNextLeaderLooksCallsUpIfTheOldOneDiesDuringTheHandOver() {
        Shop.run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", SLOW);
            List<Exchange> placed = shop.sell(2);
            shop.world.fleet.cluster().stores(0).handOver(() -> {});
            shop.world.simulation.runFor(Duration.ofMillis(120));
            shop.world.fleet.cluster().kill(0);
            shop.idle(1);

            assertThat(shop.world.providers.calls())
                    .filteredOn(call -> call.getOperation().equals("lookup"))
                    .hasSizeBetween(10, 33);
            assertThat(shop.read(placed)).noneMatch(order -> order.getStep().equals("payment"));
            shop.world.fleet.startIfDead(0);
            shop.awaitNodes();
        });
    }
}
