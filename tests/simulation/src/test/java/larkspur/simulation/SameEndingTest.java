package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulation.RestoreTest.restore;
import static larkspur.simulation.RestoreTest.run;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulation.RestoreTest.Layout;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An order that ended after the copy ends the same way after the restore. */
class SameEndingTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2);
    private static final int SETTLING_SECONDS = 70;

    /** Only the warehouse has the cancellation's note. */
    @ParameterizedTest
    @EnumSource
    void aCancelledOrderWhoseCardIsDeclinedStaysCancelled(Layout layout) {
        run(layout, shop -> {
            shop.takeDown(PAYMENT);
            SeenOrder order = placeWith(shop, "tok_decline");
            Backups.Copy copy = shop.world.backups.take();
            cancel(shop, order);
            restore(shop, copy);

            assertEnds(shop, order, "cancelled");
        });
    }

    /** The copy has intake failing on the news of the decline. */
    @Test
    void aCancelledOrderWhoseRejectionIntakeHadNotReadStaysCancelled() {
        run(Layout.TOGETHER, shop -> {
            shop.world.fleet.poison().failEvents("intake", true);
            SeenOrder order = placeWith(shop, "tok_decline");
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            awaitStuck(shop, order);
            shop.idle(10);
            shop.world.fleet.poison().failEvents("intake", false);
            cancel(shop, order);
            restore(shop, copy);

            assertEnds(shop, order, "cancelled");
        });
    }

    @ParameterizedTest
    @EnumSource
    void aCancelledOrderWhoseRenewalWasDeclinedUnheardStaysCancelled(Layout layout) {
        run(layout, shop -> {
            SeenOrder order = stuckWithAnExpiredHold(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.declineEveryCard(true);
            shop.fail("lose_reply authorize", "refuse lookup");
            shop.intervene("replay", order);
            cancel(shop, order);
            shop.world.providers.declineEveryCard(false);
            restore(shop, copy);

            assertEnds(shop, order, "cancelled");
        });
    }

    /** The decline is under a key that the restored step gives up in doubt. */
    @Test
    void aRenewalThatWasDeclinedIsNotTakenForACancellation() {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = stuckWithAnExpiredHold(shop);
            shop.world.providers.declineEveryCard(true);
            shop.fail("lose_reply authorize", "refuse lookup");
            shop.intervene("replay", order);
            shop.idle(2);
            Backups.Copy copy = shop.world.backups.take();
            assertEnds(shop, order, "rejected");
            shop.world.providers.declineEveryCard(false);
            shop.world.backups.restore(copy, () -> shop.takeDown(PAYMENT));
            shop.awaitNodes();
            shop.idle(20);
            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(503);

            assertEnds(shop, order, "rejected");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"reserve", "book"})
    void aRejectedOrderCannotBeCancelled(String operation) {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(
                    WAREHOUSE, "stock/TEAPOT", operation.equals("book") ? "{'units':9}" : "{'units':0}");
            shop.fail("lose_reply " + operation, "refuse lookup");
            Exchange.Builder request = shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER);
            request.getPlaceBuilder().getContentsBuilder().getShipToBuilder().setPostalCode("00000");
            SeenOrder order = shop.ask(request).getOrders(0);
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse void", "refuse release");
            shop.intervene("replay", order);
            shop.idle(SETTLING_SECONDS);
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
            restore(shop, copy);

            assertRejectedForGood(shop, order);
        });
    }

    /** It is pending in the copy, and payment is down for longer than the budget. The card would pass if it were tried again. */
    @ParameterizedTest
    @EnumSource
    void anOrderWhoseDeclineIsKnownOnlyToAProviderThatIsDownCannotBeCancelled(Layout layout) {
        run(layout, shop -> {
            shop.world.providers.declineEveryCard(true);
            shop.fail("lose_reply authorize", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            assertEnds(shop, order, "rejected");
            shop.world.providers.declineEveryCard(false);
            shop.world.backups.restore(copy, () -> shop.takeDown(PAYMENT));
            shop.awaitNodes();
            shop.idle(20);

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            shop.heal();
            assertRejectedForGood(shop, order);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aRejectedOrderThatWasStuckInTheCopyCannotBeCancelled(Provider turnsDown) {
        run(Layout.TOGETHER, shop -> {
            shop.world.providers.put(WAREHOUSE, "stock/TEAPOT", "{'units':0}");
            shop.fail("refuse authorize");
            SeenOrder order = placeWith(shop, turnsDown == PAYMENT ? "tok_decline" : "tok_visa");
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.intervene("replay", order);
            assertEnds(shop, order, "rejected");
            shop.world.backups.restore(copy, () -> shop.takeDown(turnsDown));
            shop.awaitNodes();
            shop.idle(20);

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            assertEnds(shop, order, "rejected");
            assertThat(shop.read(order).getMayLackReplays()).isTrue();
        });
    }

    /** Its capture is still owed. Both providers are down for longer than the budget. */
    @ParameterizedTest
    @ValueSource(ints = {30, 400})
    void aConfirmedOrderKeepsItsHoldThroughAnOutageAfterTheRestore(int outageSeconds) {
        List<String> ending = Shop.outcome(SMALL, Plant.NONE, shop -> {
            shop.fail("lose_reply authorize", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse capture");
            shop.idle(20);
            assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");
            restoreInAnOutage(shop, copy, outageSeconds);
            return Stream.concat(
                            shop.executed().stream(), Stream.of(shop.read(order).getStatus()))
                    .toList();
        });

        assertThat(ending).containsExactly("authorize", "reserve", "book", "capture", "dispatch", "confirmed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reserve", "book"})
    void aCancelledOrderDoesNotStayStuck(String operation) {
        run(Layout.TOGETHER, shop -> {
            shop.fail("lose_reply " + operation, "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            cancel(shop, order);
            restoreInAnOutage(shop, copy, 30);

            assertEnds(shop, order, "cancelled");
        });
    }

    @Test
    void aHoldInDoubtIsVoidedOnceItIsKnownThatNothingRestsOnIt() {
        run(Layout.TOGETHER, shop -> {
            shop.fail("lose_reply authorize", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.cutPowerInAnOutageOf(PAYMENT);
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.idle(30);
            shop.heal();
            shop.idle(SETTLING_SECONDS);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                    .containsExactly("stuck", "none");
            assertThat(shop.executed()).containsExactly("authorize", "void");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConfirmedOrderWhoseCaptureWasRefusedStaysConfirmed(boolean stuckInCopy) {
        run(Layout.APART, shop -> {
            shop.world.providers.overstateHolds();
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':60}");
            shop.fail("refuse " + (stuckInCopy ? "authorize" : "reserve"));
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(stuckInCopy ? 20 : 1);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse capture");
            shop.intervene("replay", order);
            shop.idle(SETTLING_SECONDS);
            assertEnds(shop, order, "confirmed");
            restore(shop, copy);
            shop.read(order);

            assertEnds(shop, order, "confirmed");
            assertThat(shop.read(order).getCharge()).isEqualTo("failed");
        });
    }

    /** Look-ups are answered again, but its step can't catch up while authorizations are refused. */
    @Test
    void theFirstReadAfterTheRestoreDoesNotShowTheCopy() {
        run(Layout.TOGETHER, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups.Copy copy = shop.world.backups.take();
            assertEnds(shop, order, "confirmed");
            shop.world.backups.restore(copy, () -> shop.takeDown(PAYMENT));
            shop.awaitNodes();
            shop.fail("refuse authorize");

            assertThat(shop.readOnce(order).getOrdersList())
                    .extracting(SeenOrder::getStatus)
                    .isSubsetOf("confirmed");
            assertEnds(shop, order, "confirmed");
        });
    }

    private static void restoreInAnOutage(Shop shop, Backups.Copy copy, int seconds) {
        shop.world.backups.restore(copy, () -> shop.takeDown(PAYMENT, WAREHOUSE));
        shop.awaitNodes();
        shop.idle(seconds);
        shop.heal();
        shop.idle(SETTLING_SECONDS);
    }

    private static void assertRejectedForGood(Shop shop, SeenOrder order) {
        shop.awaitRecovery();
        assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(409);
        assertEnds(shop, order, "rejected");
    }

    private static SeenOrder stuckWithAnExpiredHold(Shop shop) {
        shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
        shop.fail("refuse book");
        SeenOrder order = shop.place(1).getFirst().getOrders(0);
        shop.idle(35);
        shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0}");
        return order;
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
}
