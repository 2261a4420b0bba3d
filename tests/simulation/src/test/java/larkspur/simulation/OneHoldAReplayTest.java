package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulation.RestoreTest.cutPower;
import static larkspur.simulation.RestoreTest.restore;
import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replay authorizes a card once, whatever a power cut has made the steps doubt or a restore has made them forget. */
class OneHoldAReplayTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    /** The new hold has ended by the time that intake hears of it. */
    @Test
    void aReplayMakesOneHoldAfterARestartToo() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            shop.fail("lose_reply authorize", "refuse lookup");
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            awaitStuck(shop, order);
            shop.heal();
            shop.idle(70);
            List<String> before = cutPower(shop);
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':1}");
            shop.world.fleet.poison().failEvents("intake", true);
            shop.intervene("replay", order);
            shop.world.simulation.runFor(Duration.ofMillis(1300));
            shop.world.fleet.poison().failEvents("intake", false);
            shop.idle(20);

            assertThat(shop.executed().stream().skip(before.size())).containsOnlyOnce("authorize");
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0}");
        });
    }

    @Test
    void aReplayAtPaymentMakesOneHoldThoughARestoreHasForgottenIt() {
        assertOneHold("refuse authorize", "refuse reserve", (shop, order) -> shop.intervene("replay", order));
    }

    /** The copy knows the authorization as a call in flight, so no provider lists a call that it lacks. */
    @Test
    void aReplayThatMadeNoCallAfterItsForgottenHoldMakesOneHold() {
        assertOneHold("refuse authorize", "refuse reserve", (shop, order) -> {
            shop.heal();
            shop.idle(70);
            shop.world.providers.put(
                    PAYMENT, "settings", "{'hold_lifetime_s':30,'latency_ms':{'authorize':{'p50':500,'p99':500}}}");
            shop.world.fleet.poison().failEvents("stock", true);
            shop.world
                    .simulation
                    .loop()
                    .schedule(
                            Duration.ofSeconds(60),
                            () -> shop.world.fleet.poison().failEvents("stock", false));
            long before = shop.world.providers.callsTo(PAYMENT);
            shop.intervene("replay", order);
            // The simulator executes the call at a random moment of its latency, so the copy is taken as the call
            // leaves.
            shop.world.simulation.runUntil(() -> shop.world.providers.callsTo(PAYMENT) > before, Duration.ofSeconds(1));
        });
    }

    /** The first replay makes no hold, since the last one could not be voided. */
    @Test
    void aRenewalAfterAReplayThatMadeNoHoldMakesOneHold() {
        assertOneHold("refuse reserve", "refuse reserve", (shop, order) -> {
            shop.fail("refuse void");
            shop.intervene("replay", order);
            shop.idle(20);
            shop.intervene("replay", order);
        });
    }

    /** The job is in the copy. */
    @ParameterizedTest
    @ValueSource(strings = {"authorize", "reserve"})
    void aBulkReplayThatARestoreRunsAgainMakesOneHold(String stuckAt) {
        assertOneHold("refuse " + stuckAt, "refuse reserve", (shop, _) -> {
            shop.post("/v1/replays", "{}");
        });
    }

    @Test
    void aReplayThatPaymentHadNotReadInTheBackupMakesOneHold() {
        assertOneHold("refuse reserve", "refuse reserve", (shop, order) -> {
            shop.world.fleet.poison().failEvents("payment", true);
            shop.intervene("replay", order);
            shop.world.simulation.runFor(Duration.ofMillis(100));
            shop.world.fleet.poison().failEvents("payment", false);
        });
    }

    @Test
    void theReplayOfAFailedCaptureMakesOneHoldAcrossARestore() {
        assertOneHold("refuse capture", "refuse reserve", (shop, order) -> {
            // So the hold of the replay that needs no operator ends too.
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0.001}");
            shop.heal();
            shop.idle(70);
            shop.fail("refuse capture");
            shop.intervene("replay", order);
            shop.idle(1);
        });
    }

    /** The copy is taken once the replay has been asked for. The hold that it then makes has ended by the restore. */
    private static void assertOneHold(String before, String since, BiConsumer<Shop, SeenOrder> replay) {
        List<String> afterRestore = Shop.outcome(SMALL, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            shop.fail(before);
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            shop.idle(40);
            replay.accept(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            int known = shop.executed().size();
            shop.fail(since);
            shop.idle(70);
            assertThat(shop.executed().stream().skip(known)).containsOnlyOnce("authorize");
            shop.world.recoveries.leaveParked();
            int executed = restore(shop, copy).size();
            shop.idle(70);
            List<String> done = shop.executed().stream().skip(executed).toList();
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0}");
            return done;
        });

        assertThat(afterRestore).doesNotContain("authorize");
    }
}
