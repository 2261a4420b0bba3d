package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulation.RestoreTest.restore;
import static larkspur.simulation.RestoreTest.run;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulation.RestoreTest.Layout;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An order that was rejected or cancelled after the copy ends the same way after the restore. */
class SameEndingTest {
    private static final int SETTLING_SECONDS = 70;

    /** Only the warehouse has the cancellation's mark, and payment's step doesn't ask there. */
    @Test
    @ExpectedToFail(value = "a decline is believed at once", withExceptions = AssertionError.class)
    void aCancelledOrderWhoseCardIsDeclinedStaysCancelled() {
        run(Layout.TOGETHER, shop -> {
            takeDown(shop, PAYMENT);
            SeenOrder order = placeWith(shop, "tok_decline");
            Backups.Copy copy = shop.world.backups.take();
            cancel(shop, order);
            restore(shop, copy);

            assertEnds(shop, order, "cancelled");
        });
    }

    private static void cancel(Shop shop, SeenOrder order) {
        awaitStuck(shop, order);
        assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
        shop.idle(5);
    }

    private static void assertEnds(Shop shop, SeenOrder order, String status) {
        shop.heal();
        shop.idle(SETTLING_SECONDS);
        assertThat(shop.read(order).getStatus()).isEqualTo(status);
    }

    private static SeenOrder placeWith(Shop shop, String token) {
        Exchange.Builder request = shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER);
        request.getPlaceBuilder().setPaymentToken(token);
        return shop.ask(request).getOrders(0);
    }

    private static void takeDown(Shop shop, Provider down) {
        shop.world.providers.put(down, "faults", "[{'fault':'refuse'}]");
        shop.world.providers.put(down == PAYMENT ? WAREHOUSE : PAYMENT, "faults", "[]");
    }
}
