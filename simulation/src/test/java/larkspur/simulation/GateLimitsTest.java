package larkspur.simulation;

import static larkspur.simulation.BadOrdersTest.BAD_TOKEN;
import static larkspur.simulation.BadOrdersTest.PLAN;
import static larkspur.simulation.BadOrdersTest.assertChargedAtOnce;
import static larkspur.simulation.BadOrdersTest.sell;
import static larkspur.simulators.Provider.PAYMENT;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where some orders' trouble still reaches the others. */
class GateLimitsTest {
    @Test
    @ExpectedToFail(
            value = "A limit that serves some of one item's calls is taken for the provider's capacity",
            withExceptions = AssertionError.class)
    void aLimitOnOneItemThatServesSomeSlowsNoOtherOrder() {
        BadOrdersTest.Limiter limiter = new BadOrdersTest.Limiter("authorize");
        limiter.servingOneIn = 4;
        Shop.run(PLAN, limiter, shop -> {
            assertChargedAtOnce(shop, sell(shop, 10, order -> order % 2 == 0));
            limiter.lifted = true;
        });
    }

    @Test
    @ExpectedToFail(
            value = "Nothing tells a first attempt that will hang from one that won't",
            withExceptions = AssertionError.class)
    void firstAttemptsThatHangLeaveConnectionsForTheOthers() {
        Shop.run(PLAN, BadOrdersTest.POOLED, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'hang','match':'" + BAD_TOKEN + "'}]");
            assertChargedAtOnce(shop, sell(shop, 10, order -> order % 4 != 0));
            shop.heal();
        });
    }

    @Test
    @ExpectedToFail(
            value = "After 1,000 failed orders in a row the health check is not believed",
            withExceptions = AssertionError.class)
    void aHealthyOrderAmongThousandsThatFailSettlesAtOnce() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','match':'" + BAD_TOKEN + "'}]");
            assertChargedAtOnce(shop, sell(shop, 16, order -> order != 1500));
            shop.heal();
        });
    }

    @Test
    @ExpectedToFail(
            value = "Only a first retry passes outside the share of the orders that keep failing",
            withExceptions = AssertionError.class)
    void aHealthyOrdersSecondRetryWaitsBehindNoBadOnes() {
        BadOrdersTest.assertRetriedInTime(Duration.ofMillis(1200));
    }
}
