package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulation.RestoreTest.restore;
import static larkspur.simulation.RestoreTest.run;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulation.RestoreTest.Layout;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An order has ended since the copy, and its capture or void never reached payment, or a provider is down after the restore. */
class ForgottenEndingTest {
    private static final int PARKING_SECONDS = 20;
    private static final int SETTLING_SECONDS = 70;

    @ParameterizedTest
    @ValueSource(strings = {"authorize", "reserve", "book"})
    void aConfirmedOrderCanNotBeCancelledWhileTheWarehouseIsDown(String stuckAt) {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse " + stuckAt);
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            confirmUncaptured(shop, order);
            restoreWithDown(shop, copy, "refuse", WAREHOUSE);
            shop.idle(PARKING_SECONDS);

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            assertEnds(shop, order, "confirmed");
        });
    }

    @Test
    void anOrderWithoutAHoldCanBeCancelledAfterAPowerCutWhileTheWarehouseIsDown() {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            awaitStuck(shop, order);
            shop.cutPowerInAnOutageOf(WAREHOUSE);
            shop.idle(PARKING_SECONDS);

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            assertEnds(shop, order, "cancelled");
        });
    }

    @ParameterizedTest
    @CsvSource({"TOGETHER, refuse", "TOGETHER, hang", "APART, refuse", "APART, hang"})
    void anOrderIsConfirmedAgainThoughTheWarehouseIsDownForLongerThanItsBudget(Layout layout, String fault) {
        run(layout, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse book");
            Backups.Copy copy = shop.world.backups.take();
            confirmUncaptured(shop, order);
            restoreWithDown(shop, copy, fault, WAREHOUSE);
            shop.idle(PARKING_SECONDS);

            assertEnds(shop, order, "confirmed");
        });
    }

    @Test
    void anOrderWhoseReplayBookedUnderTheKeyAfterOneInDoubtIsConfirmedAgain() {
        run(Layout.TOGETHER, shop -> {
            shop.fail("hang book", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            confirmUncaptured(shop, order);
            restore(shop, copy);

            assertEnds(shop, order, "confirmed");
        });
    }

    @Test
    void anOrderWhoseReplayRenewedItsHoldAndAdoptedTheBookingInDoubtIsConfirmedAgain() {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            shop.fail("lose_reply book", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(40);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':86400}");
            confirmUncaptured(shop, order);
            restore(shop, copy);

            assertEnds(shop, order, "confirmed");
            assertThat(shop.executed()).filteredOn("authorize"::equals).hasSize(2);
        });
    }

    /** A replay that fails in the outage makes no hold, so the count of holds proves nothing. */
    @Test
    void anOrderWithARenewedHoldIsConfirmedAgainThoughAnEarlierReplayHadFailed() {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':60}");
            shop.fail("lose_reply book", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            awaitStuck(shop, order);
            shop.intervene("replay", order);
            shop.idle(60);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':86400}");
            confirmUncaptured(shop, order);
            restore(shop, copy);

            assertEnds(shop, order, "confirmed");
            assertThat(shop.executed()).filteredOn("authorize"::equals).hasSize(2);
        });
    }

    @Test
    void anOrderWithARenewedHoldIsConfirmedAgainThoughIntakeHadParkedTheNewsOfItsBooking() {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':90}");
            SeenOrder order = stuckOnUnreadBooking(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':86400}");
            confirmUncaptured(shop, order);
            restore(shop, copy);

            assertEnds(shop, order, "confirmed");
            assertThat(shop.executed()).filteredOn("authorize"::equals).hasSize(2);
        });
    }

    @ParameterizedTest
    @CsvSource({"reserve, false", "book, false", "book, true"})
    void anOrderWhoseHoldHasEndedSinceIsConfirmedAgain(String operation, boolean stuckInCopy) {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':90}");
            SeenOrder order = shop.placeHeldUpBy("refuse " + operation);
            shop.idle(stuckInCopy ? PARKING_SECONDS : 0);
            Backups.Copy copy = shop.world.backups.take();
            confirmUncaptured(shop, order);
            shop.idle(90);
            restore(shop, copy);

            assertEnds(shop, order, "confirmed");
        });
    }

    /** The restart finds shipping waiting for the booking's answer, or intake failing on its news. Nobody has been told anything. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPowerCutConfirmsNothingOnAHoldThatHasEnded(boolean answered) {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            shop.fail(answered ? new String[0] : new String[] {"lose_reply book", "refuse lookup"});
            shop.world.fleet.poison().failEvents("intake", answered);
            SeenOrder order = placeDoomed(shop, RestoreTest.Ending.NOTHING);
            shop.idle(1);

            shop.cutPower(() -> {
                shop.world.fleet.poison().failEvents("intake", false);
                shop.heal();
            });

            assertEnds(shop, order, "stuck");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderWhoseOnlyTraceIsTheBookingThatWasInDoubtIsConfirmedAgain(boolean stuckInCopy) {
        run(Layout.TOGETHER, shop -> {
            shop.fail("lose_reply book", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(stuckInCopy ? PARKING_SECONDS : 1);
            Backups.Copy copy = shop.world.backups.take();
            confirmUncaptured(shop, order);
            restoreWithDown(shop, copy, "refuse", WAREHOUSE);
            shop.idle(PARKING_SECONDS);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            assertEnds(shop, order, "confirmed");
        });
    }

    @Test
    void anOrderThatIsBookedInDoubtCanBeCancelledOnceItsReplayFailsForGood() {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = bookedInDoubtBeforeARestart(shop);
            shop.world.fleet.poison().failEvents("shipping", true);
            shop.intervene("replay", order);
            shop.idle(PARKING_SECONDS);
            shop.world.fleet.poison().failEvents("shipping", false);

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            assertEnds(shop, order, "cancelled");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"void", "authorize"})
    void anOrderThatIsBookedInDoubtCanBeCancelledOnceItsHoldCannotBeRenewed(String failing) {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            SeenOrder order = bookedInDoubtBeforeARestart(shop);
            shop.fail("refuse " + failing);
            shop.intervene("replay", order);
            awaitStuck(shop, order);

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            assertEnds(shop, order, "cancelled");
        });
    }

    @Test
    void theReplayOfAnOrderThatIsBookedInDoubtGetsStuckInAnOutageLikeAnyOther() {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = bookedInDoubtBeforeARestart(shop);
            shop.world.providers.put(WAREHOUSE, "faults", "[{'fault':'refuse'}]");
            shop.intervene("replay", order);
            shop.idle(PARKING_SECONDS);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            assertEnds(shop, order, "stuck");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            assertEnds(shop, order, "cancelled");
        });
    }

    /** The outage is short, or longer than any back-off. */
    @ParameterizedTest
    @CsvSource({
        "authorize, DECLINED, PAYMENT, 30",
        "authorize, OUT_OF_STOCK, PAYMENT, 30",
        "authorize, OUT_OF_STOCK, PAYMENT, 400",
        "authorize, UNDELIVERABLE, PAYMENT, 400",
        "reserve, OUT_OF_STOCK, WAREHOUSE, 30",
        "reserve, UNDELIVERABLE, WAREHOUSE, 30",
        "book, UNDELIVERABLE, WAREHOUSE, 30"
    })
    void aRejectedOrderThatWasPendingInTheCopyIsRejectedAgain(
            String operation, RestoreTest.Ending ending, Provider down, int outageSeconds) {
        run(Layout.TOGETHER, shop -> {
            shop.fail("refuse " + operation);
            SeenOrder order = placeDoomed(shop, ending);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse void");
            shop.idle(PARKING_SECONDS);
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
            restoreWithDown(shop, copy, "refuse", down);
            shop.idle(outageSeconds);

            assertEnds(shop, order, "rejected");
            assertThat(shop.executed()).filteredOn("authorize"::equals).hasSizeLessThan(2);
        });
    }

    /** Its void never arrived, but the release shows that shipping had heard the verdict. */
    @Test
    void anOrderWhoseBookingInDoubtWasUndeliverableIsRejectedAgain() {
        run(Layout.TOGETHER, shop -> {
            shop.fail("lose_reply book", "refuse lookup");
            SeenOrder order = placeDoomed(shop, RestoreTest.Ending.UNDELIVERABLE);
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse void");
            shop.intervene("replay", order);
            shop.idle(PARKING_SECONDS);
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
            restore(shop, copy);

            assertEnds(shop, order, "rejected");
        });
    }

    @Test
    void anOrderThatWasSoldOutAndWhoseReplayRenewedItsHoldIsRejectedAgain() {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            shop.fail("lose_reply reserve", "refuse lookup");
            SeenOrder order = placeDoomed(shop, RestoreTest.Ending.OUT_OF_STOCK);
            shop.idle(40);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':86400}");
            shop.intervene("replay", order);
            shop.idle(2);
            shop.fail("refuse void");
            shop.idle(PARKING_SECONDS);
            shop.intervene("replay", order);
            shop.idle(PARKING_SECONDS);
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
            restore(shop, copy);

            assertEnds(shop, order, "rejected");
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"OUT_OF_STOCK", "CANCELLED"})
    void theCopyIsNotShownIfTheProviderThatIsUpKnowsTheEnding(RestoreTest.Ending ending) {
        run(Layout.TOGETHER, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = placeDoomed(shop, ending);
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            boolean cancels = ending == RestoreTest.Ending.CANCELLED;
            shop.intervene(cancels ? "cancel" : "replay", order);
            assertEnds(shop, order, cancels ? "cancelled" : "rejected");
            restoreWithDown(shop, copy, "refuse", PAYMENT);
            shop.idle(PARKING_SECONDS);

            assertThat(List.of(shop.readOnce(order), shop.intervene("replay", order)))
                    .extracting(Exchange::getHttpStatus)
                    .containsOnly(503);
            assertEnds(shop, order, cancels ? "cancelled" : "rejected");
        });
    }

    private static SeenOrder bookedInDoubtBeforeARestart(Shop shop) {
        shop.fail("lose_reply book", "refuse lookup");
        SeenOrder order = placeDoomed(shop, RestoreTest.Ending.NOTHING);
        awaitStuck(shop, order);
        shop.cutPower(shop::heal);
        shop.idle(PARKING_SECONDS);
        return order;
    }

    static SeenOrder stuckOnUnreadBooking(Shop shop) {
        shop.fail("refuse book");
        SeenOrder order = placeDoomed(shop, RestoreTest.Ending.NOTHING);
        shop.idle(1);
        shop.world.fleet.poison().failEvents("intake", true);
        shop.heal();
        awaitStuck(shop, order);
        shop.idle(PARKING_SECONDS);
        shop.world.fleet.poison().failEvents("intake", false);
        return order;
    }

    private static SeenOrder placeDoomed(Shop shop, RestoreTest.Ending ending) {
        Exchange.Builder request = shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER);
        RestoreTest.doom(shop, request, ending);
        return shop.ask(request).getOrders(0);
    }

    private static void confirmUncaptured(Shop shop, SeenOrder order) {
        shop.fail("refuse capture");
        shop.intervene("replay", order);
        shop.idle(PARKING_SECONDS);
        assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");
    }

    private static void restoreWithDown(Shop shop, Backups.Copy copy, String fault, Provider down) {
        shop.world.backups.restore(copy, () -> {
            shop.heal();
            shop.world.providers.put(down, "faults", "[{'fault':'" + fault + "'}]");
        });
        shop.awaitNodes();
    }

    private static void assertEnds(Shop shop, SeenOrder order, String status) {
        shop.heal();
        shop.idle(SETTLING_SECONDS);
        assertThat(shop.read(order).getStatus()).isEqualTo(status);
    }
}
