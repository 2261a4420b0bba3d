package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import larkspur.load.v1.SeenOrder;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Intake is down when a shipment is booked, so the news waits in shipping's outbox. */
class LateBookingTest {
    private static final List<Integer> INTAKE = List.of(0, 1, 2);
    private static final List<Integer> STEPS = List.of(3, 4, 5);

    /** In the time that the restore forgets, intake fails on the news and an operator decides the order. */
    @ParameterizedTest
    @CsvSource({
        "cancel, '', cancelled, uncharged",
        "cancel, refuse void, cancelled, uncharged",
        "replay, '', confirmed, charged"
    })
    void newsInABackupDoesNotOutweighWhatHappenedSince(String verb, String fault, String status, String charge) {
        run(shop -> {
            SeenOrder order = bookWhileIntakeIsDown(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.fleet.poison().failEvents("intake", true);
            thawIntake(shop);
            shop.idle(15);
            shop.world.fleet.poison().failEvents("intake", false);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.fail(fault.isEmpty() ? new String[0] : new String[] {fault});
            assertThat(shop.intervene(verb, order).getHttpStatus()).isEqualTo(202);
            shop.idle(15);

            shop.world.backups.restore(copy, shop::heal);
            shop.awaitNodes();
            shop.idle(30);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getCharge)
                    .containsExactly(status, charge);
        });
    }

    @Test
    void newsThatWasFailingInTheBackupDoesNotOutweighACancellation() {
        run(shop -> {
            SeenOrder order = bookWhileIntakeIsDown(shop);
            shop.world.fleet.poison().failEvents("intake", true);
            INTAKE.forEach(node -> shop.world.fleet.cluster().process(node).resume());
            shop.world.simulation.runUntil(shop.world.fleet.poison()::hasFailedAnEvent, Duration.ofSeconds(10));
            shop.world.simulation.runFor(Duration.ofMillis(200));
            Backups.Copy copy = shop.world.backups.take();
            cancelOnceStuck(shop, order);

            shop.world.backups.restore(copy);
            shop.awaitNodes();
            shop.idle(30);

            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
        });
    }

    @Test
    void aRecoveryWaitsForTheStepThatHasTheOldNews() {
        run(shop -> {
            SeenOrder order = bookWhileIntakeIsDown(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.fleet.poison().failEvents("intake", true);
            thawIntake(shop);
            cancelOnceStuck(shop, order);

            shop.world.backups.restore(copy);
            STEPS.forEach(node -> shop.world.fleet.cluster().process(node).pause());
            shop.idle(10);
            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(503);
            STEPS.forEach(node -> shop.world.fleet.cluster().process(node).resume());
            shop.awaitNodes();
            shop.idle(30);

            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
        });
    }

    @Test
    void aPowerLossWithTheNewsOnItsWayNeedsNoOperator() {
        run(shop -> {
            SeenOrder order = bookWhileIntakeIsDown(shop);
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            shop.idle(10);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getCharge, SeenOrder::getReplays)
                    .containsExactly("charged", 0);
            assertThat(lookUps(shop)).isZero();
        });
    }

    @Test
    void newsThatOutlastsTheHoldConfirmsNothingUntilAReplayHasRenewedIt() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            SeenOrder order = bookWhileIntakeIsDown(shop);
            shop.idle(40);
            thawIntake(shop);
            shop.idle(10);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getCharge)
                    .containsExactly("stuck", "hold_expired", "uncharged");

            assertThat(shop.intervene("replay", order).getHttpStatus()).isEqualTo(202);
            shop.idle(10);

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.executed()).containsOnlyOnce("reserve", "book", "capture");
        });
    }

    private static SeenOrder bookWhileIntakeIsDown(Shop shop) {
        shop.world.providers.put(WAREHOUSE, "settings", "{'latency_ms':{'book':{'p50':3000,'p99':3000}}}");
        SeenOrder order =
                shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER)).getOrders(0);
        shop.idle(2);
        INTAKE.forEach(node -> shop.world.fleet.cluster().process(node).pause());
        shop.idle(4);
        assertThat(shop.executed()).containsExactly("authorize", "reserve", "book");
        return order;
    }

    private static void cancelOnceStuck(Shop shop, SeenOrder order) {
        shop.idle(15);
        shop.world.fleet.poison().failEvents("intake", false);
        assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
        shop.idle(15);
    }

    private static long lookUps(Shop shop) {
        return shop.world.providers.calls().stream()
                .filter(call -> call.getResult().equals("looked_up"))
                .count();
    }

    private static void thawIntake(Shop shop) {
        INTAKE.forEach(node -> shop.world.fleet.cluster().process(node).resume());
        shop.awaitNodes();
    }

    private static void run(Consumer<Shop> script) {
        Plan plan = Plan.scripted(
                        List.of("", "", "", "", "", ""),
                        1,
                        1000,
                        Duration.ofSeconds(20),
                        Duration.ofSeconds(5),
                        SimulatedCluster.SMALL,
                        2)
                .with(Map.of("intake", INTAKE, "payment", STEPS, "stock", STEPS, "shipping", STEPS), List.of());
        Shop.run(plan, Plant.NONE, script);
    }
}
