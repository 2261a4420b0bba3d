package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;

/** What readers see of an order that had settled before a recovery. */
class RecoveredVersionsTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);
    private static final String UNUSABLE_LOOK_UPS = "[{'fault':'garbage','operation':'lookup','match':'tok_'}]";

    /** The charged order is taken because a lost order has its key. The shard opens before payment's answer about it is usable. */
    @Test
    void aChargedOrdersVersionDoesNotFallWhenItIsDecidedAfterItsShardHasOpened() {
        Shop.run(SMALL, new AbsentWitnesses(), shop -> {
            Backups.Copy empty = shop.world.backups.take();
            Exchange placing = shop.place(1).getFirst();
            shop.awaitRest();
            Backups.Copy charged = shop.world.backups.take();
            shop.world.backups.rollBackUnheard(empty, () -> shop.takeDown(PAYMENT, WAREHOUSE));
            shop.awaitNodes();
            shop.repeat(placing);
            shop.heal();
            shop.awaitRecovery();
            shop.awaitRest();
            restoreWithUnusableLookUps(shop, charged);
            long undecided = shop.read(placing.getOrders(0)).getVersion();

            shop.heal();
            shop.idle(10);

            assertThat(shop.read(placing.getOrders(0)).getVersion()).isGreaterThan(undecided);
        });
    }

    /** The copy holds the news of the decline, which intake takes a second time before a provider can close the shard. */
    @Test
    void anOrderThatEndsAgainAfterAnUnannouncedRollbackGetsANewVersionInTheFirstRecovery() {
        run(shop -> {
            SeenOrder order = placeToBeDeclinedIn300Millis(shop);
            shop.world.fleet.poison().failEvents("intake", true);
            shop.world.simulation.runFor(Duration.ofMillis(500));
            Backups.Copy copy = shop.world.backups.take();
            shop.world.fleet.poison().failEvents("intake", false);
            shop.place(1);
            shop.awaitRest();
            SeenOrder told = shop.read(order);

            shop.world.backups.rollBack(copy, () -> shop.takeDown(PAYMENT, WAREHOUSE));
            shop.awaitNodes();
            shop.heal();
            shop.awaitRecovery();

            assertThat(shop.read(order).getStatus()).isEqualTo(told.getStatus()).isEqualTo("rejected");
            assertThat(told.getFinalMicros()).isPositive();
            assertThat(shop.read(order).getFinalMicros()).isZero();
            assertThat(shop.read(order).getVersion()).isGreaterThan(told.getVersion());
        });
    }

    /** The leader is cut off as it hears of the decline. The next one can't learn of it, and the copy revives the rejection. */
    @Test
    void aRejectionThatOnlyTheCopyHasIsNotShownBeforeRecoveryHasDecidedTheOrder() {
        run(shop -> {
            SeenOrder order = placeToBeDeclinedIn300Millis(shop);
            shop.world.simulation.runFor(Duration.ofMillis(200));
            shop.world.simulation.network().isolate(RecoveryTest.leader(shop));
            shop.world.simulation.runFor(Duration.ofMillis(200));
            Backups.Copy copy = shop.world.backups.take();
            shop.takeDown(PAYMENT);
            shop.idle(20);
            shop.world.simulation.network().heal();
            shop.awaitNodes();
            shop.intervene("cancel", order);
            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");

            restoreWithUnusableLookUps(shop, copy);

            assertThat(shop.readOnce(order).getOrdersList()).isEmpty();
            shop.heal();
            shop.idle(10);
            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
        });
    }

    private static SeenOrder placeToBeDeclinedIn300Millis(Shop shop) {
        shop.world.providers.put(PAYMENT, "settings", "{'latency_ms':{'authorize':{'p50':300,'p99':300}}}");
        shop.world.providers.declineEveryCard(true);
        return shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER)).getOrders(0);
    }

    private static void restoreWithUnusableLookUps(Shop shop, Backups.Copy copy) {
        shop.world.backups.restore(copy, () -> shop.world.providers.put(PAYMENT, "faults", UNUSABLE_LOOK_UPS));
        shop.awaitRecovery();
    }

    private static void run(Consumer<Shop> script) {
        Shop.run(SMALL, Plant.NONE, script);
    }
}
