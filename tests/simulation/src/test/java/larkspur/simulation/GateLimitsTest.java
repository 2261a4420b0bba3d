package larkspur.simulation;

import static larkspur.simulation.BadOrdersTest.BAD_TOKEN;
import static larkspur.simulation.BadOrdersTest.PLAN;
import static larkspur.simulation.BadOrdersTest.assertChargedAtOnce;
import static larkspur.simulation.BadOrdersTest.sell;
import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Trouble that can be told from the provider's own only by what its orders have in common. */
class GateLimitsTest {
    @Test
    void aLimitOnOneItemThatServesSomeSlowsNoOtherOrder() {
        BadOrdersTest.Limiter limiter = new BadOrdersTest.Limiter("authorize");
        limiter.servingOneIn = 4;
        Shop.run(PLAN, limiter, shop -> {
            assertChargedAtOnce(shop, sell(shop, 10, order -> order % 2 == 0));
            limiter.lifted = true;
        });
    }

    @Test
    void firstAttemptsThatHangLeaveConnectionsForTheOthers() {
        Shop.run(PLAN, BadOrdersTest.POOLED, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'hang','match':'" + BAD_TOKEN + "'}]");
            assertChargedAtOnce(shop, sell(shop, 10, order -> order % 4 != 0));
            shop.heal();
        });
    }

    @Test
    void aHealthyOrderAmongThousandsThatFailSettlesAtOnce() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','match':'" + BAD_TOKEN + "'}]");
            assertChargedAtOnce(shop, sell(shop, 16, order -> order != 1500));
            shop.heal();
        });
    }

    @Test
    void aHealthyOrdersSecondRetryWaitsBehindNoBadOnes() {
        BadOrdersTest.assertRetriedInTime(Duration.ofMillis(1200));
    }

    @Test
    @ExpectedToFail(
            value = "Only a customer, a card or an item tells a call that will hang from one that won't",
            withExceptions = KnownFailure.class)
    void hangingOrdersWithNothingInCommonLeaveConnectionsForTheOthers() {
        List<SeenOrder> orders = Shop.outcome(PLAN, BadOrdersTest.POOLED, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'hang','match':'" + BAD_TOKEN + "'}]");
            List<Exchange> healthy = new ArrayList<>();
            for (int number = 0; number < 1000; number++) {
                Exchange.Builder order = shop.world.shoppers.newOrder("customer-" + (2 + number % 190));
                boolean bad = number % 4 != 0;
                order.getPlaceBuilder().setPaymentToken((bad ? BAD_TOKEN : "tok_") + number);
                shop.world.clients.shop(order, bad ? _ -> {} : healthy::add);
                shop.world.simulation.runFor(Duration.ofMillis(10));
            }
            shop.idle(1);
            List<SeenOrder> seen = shop.read(healthy);
            shop.heal();
            return seen;
        });
        KnownFailure.of(() -> assertThat(orders)
                .allMatch(order -> order.getCharge().equals("charged")
                        && order.getFinalMicros() - order.getAcceptedMicros() < BadOrdersTest.AT_ONCE_MICROS));
    }
}
