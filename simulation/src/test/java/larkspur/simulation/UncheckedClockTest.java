package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UncheckedClockTest {
    @Test
    @ExpectedToFail(
            value = "A node goes by its own time of day until payment has answered it",
            withExceptions = AssertionError.class)
    void aNodeThatIsAheadAndStartsWhilePaymentIsSilentGivesUpNoHold() {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':1800}");
            shop.fail("refuse reserve");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.fail("refuse reserve", "hang authorize", "hang lookup");
            shop.world.fleet.stepClock(0, 1);
            shop.world.fleet.cluster().kill(0);
            shop.world.fleet.startIfDead(0);
            shop.awaitNodes();
            shop.idle(20);

            assertThat(shop.read(order).getReason()).isEqualTo("warehouse_unavailable");
            shop.world.fleet.stepClock(0, -1);
            shop.heal();
        });
    }
}
