package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.SeenOrder;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The harm that an outage of a provider, or of some nodes, still does to orders. */
class CostOfAnOutageTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);
    private static final Plan PLAN = Shop.small(BUDGET, Duration.ofSeconds(1), 2);

    @Test
    void bookedGoodsArePaidForWithoutAReplay() {
        SeenOrder seen = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            SeenOrder order = shop.placeHeldUpBy("refuse capture");
            shop.idle(35);
            shop.heal();
            shop.idle(120);
            return shop.read(order);
        });

        assertThat(seen.getStatus()).isEqualTo("confirmed");
        assertThat(seen.getCharge()).isEqualTo("charged");
    }

    @Test
    void theAttemptStandsStillWhileItsStepHasNoNodes() {
        Plan apart = Shop.apart(BUDGET);
        int rise = Shop.outcome(apart, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            apart.nodesOf("payment").forEach(shop.world.fleet.cluster()::kill);
            shop.heal();
            shop.idle(3);
            int before = shop.read(order).getAttempt();
            shop.idle(60);
            int after = shop.read(order).getAttempt();
            apart.nodesOf("payment").forEach(shop.world.fleet::startIfDead);
            return after - before;
        });

        assertThat(rise).isNotNegative();
        assertThat(rise).isZero();
    }

    /** With 40 orders the gate has found the provider down, and with one it has not. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void noProviderIsBlamedWhileTheStepHasNoNodes(int orders) {
        Plan apart = Shop.apart(BUDGET, orders + 1);
        Shop.run(apart, Plant.NONE, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(orders).getFirst().getOrders(0);
            shop.idle(orders == 1 ? 1 : 10);
            apart.nodesOf("payment").forEach(shop.world.fleet.cluster()::kill);
            shop.idle(300);
            SeenOrder unattended = shop.read(order);
            assertThat(unattended.getReason()).isEqualTo("delayed");

            apart.nodesOf("payment").forEach(shop.world.fleet::startIfDead);
            shop.awaitNodes();
            assertThat(shop.read(order).getAttempt()).isLessThanOrEqualTo(unattended.getAttempt() + 2);
            shop.idle(60);
            assertThat(shop.read(order).getReason()).isEqualTo("payment_unavailable");
            shop.heal();
        });
    }

    @Test
    @ExpectedToFail(value = "A capture needs a new fence at both providers", withExceptions = KnownFailure.class)
    void aCaptureGoesAheadAfterAPowerCutWhileTheWarehouseIsDown() {
        List<String> executed = Shop.outcome(PLAN, Plant.NONE, shop -> {
            shop.placeHeldUpBy("refuse capture");
            shop.cutPowerInAnOutageOf(WAREHOUSE);
            shop.idle(120);
            List<String> meanwhile = shop.executed();
            shop.heal();
            return meanwhile;
        });

        assertThat(executed).contains("book");
        KnownFailure.of(() -> assertThat(executed).contains("capture"));
    }

    @Test
    void aCancelledOrdersHoldIsVoidedWhileItsReservationHangs() {
        SeenOrder seen = Shop.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(WAREHOUSE, "faults", "[{'fault':'hang'}]");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(3);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.idle(120);
            SeenOrder meanwhile = shop.read(order);
            shop.heal();
            return meanwhile;
        });

        assertThat(seen.getHold()).isEqualTo("none");
    }

    /** The judge demands that nothing stays reserved. */
    @ParameterizedTest
    @ValueSource(strings = {"lose_reply reserve", "late reserve", "hang reserve"})
    void aReservationThatIsWithdrawnInDoubtIsReleased(String fault) {
        assertThat(holdOfAnOrderCancelledInDoubt(fault)).isEqualTo("none");
    }

    @Test
    @ExpectedToFail(value = "The booking may yet execute, and must find a hold", withExceptions = KnownFailure.class)
    void aCancelledOrdersHoldIsVoidedWhileItsBookingHangs() {
        String hold = holdOfAnOrderCancelledInDoubt("hang book");

        KnownFailure.of(() -> assertThat(hold).isEqualTo("none"));
    }

    /** Payment misses the cancellation, so its slow hold starts steps that have long heard of it. */
    @Test
    void aStepThatHasHeardOfACancellationIsNotStartedLater() {
        Shop.run(Shop.apart(BUDGET), Plant.NONE, shop -> {
            shop.fail("lose_reply authorize", "refuse lookup");
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            shop.idle(2);
            shop.world.fleet.poison().failEvents("payment", true);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.heal();
            shop.idle(70);
            shop.world.fleet.poison().failEvents("payment", false);

            assertThat(shop.executed()).containsExactly("authorize");
        });
    }

    /** Payment hears of the wish, and then can't handle the cancellation itself. */
    @Test
    void aCancelledOrdersAuthorizationEndsOncePaymentHasItsNote() {
        Shop.run(Shop.apart(BUDGET), Plant.NONE, shop -> {
            shop.fail("refuse authorize", "refuse void", "refuse unbook");
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            shop.idle(2);
            shop.intervene("cancel", order);
            shop.world.fleet.poison().failEvents("payment", true);
            shop.heal();
            shop.idle(70);
            shop.world.fleet.poison().failEvents("payment", false);

            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
            assertThat(shop.world.fleet.leaders().leftIn(Leaders.UNDER_WAY)).isEmpty();
        });
    }

    /** Payment then never passes the cancellation on. */
    @ParameterizedTest
    @ValueSource(strings = {"reserve", "book"})
    void aCancelledOrdersCallEndsThoughPaymentCannotHandleTheCancellation(String operation) {
        Shop.run(Shop.apart(BUDGET), Plant.NONE, shop -> {
            shop.fail("refuse " + operation);
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            shop.idle(2);
            shop.world.fleet.poison().failEvents("payment", true);
            shop.intervene("cancel", order);
            shop.idle(20);
            shop.world.fleet.poison().failEvents("payment", false);
            shop.heal();
            shop.idle(70);

            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
            assertThat(shop.world.fleet.leaders().leftIn(Leaders.UNDER_WAY)).isEmpty();
        });
    }

    /** The bound is the one that {@link RestartInOutageTest} sets for authorizations. */
    @Test
    void aNewLeaderDoesNotSendItsCapturesAtAProviderThatIsDown() {
        Plan plan = Shop.small(BUDGET, Duration.ofSeconds(1), 5 * Shop.ORDERS_A_SECOND + 1);
        long calls = Shop.outcome(plan, Plant.NONE, shop -> {
            shop.fail("hang capture");
            shop.sell(5);
            shop.idle(5);
            long before = shop.world.providers.callsTo(PAYMENT);
            shop.world.fleet.cluster().kill(0);
            shop.world.fleet.cluster().start(0);
            shop.awaitNodes();
            shop.idle(5);
            long after = shop.world.providers.callsTo(PAYMENT);
            shop.heal();
            return after - before;
        });

        assertThat(calls).isLessThan(150);
    }

    private static String holdOfAnOrderCancelledInDoubt(String fault) {
        return Shop.outcome(PLAN, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy(fault, "refuse lookup", "refuse release", "refuse unbook");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.idle(10);
            String hold = shop.read(order).getHold();
            shop.heal();
            return hold;
        });
    }
}
