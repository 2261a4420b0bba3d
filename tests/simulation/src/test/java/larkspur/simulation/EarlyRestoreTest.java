package larkspur.simulation;

import static larkspur.simulation.BackupTest.assertWhole;
import static larkspur.simulation.BackupTest.turnOn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import larkspur.backup.Restore;
import larkspur.client.IdempotencyKeys;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.simulation.BackupStore.Trouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that open before their sealed files are back. */
class EarlyRestoreTest {
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2000);
    private static final int ORDERS = 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private int lastCustomer;

    @ParameterizedTest
    @ValueSource(longs = {1_066_000_000_001L, 1_082_000_000_002L})
    void stormsKeepEveryPromise(long seed) {
        SeedsTest.assertPassed(Run.of(seed));
    }

    @Test
    void takesNewOrdersAtOnceAndRefusesAllThatAnAbsentFileMightAnswer() {
        run(shop -> {
            List<Exchange> old = placeAndSeal(shop);
            restoreWithoutFiles(shop);

            Exchange fresh = shop.ask(datedOrder(shop));
            shop.idle(2);
            assertThat(shop.read(fresh.getOrders(0)).getCharge()).isEqualTo("charged");
            Exchange first = old.getFirst();
            assertThat(List.of(
                            shop.readOnce(first.getOrders(0)),
                            shop.askOnce(repeatOf(first)),
                            shop.askOnce(Clients.erasing(first.getCustomer())),
                            shop.askOnce(shop.world.shoppers.newOrder(first.getCustomer()))))
                    .extracting(Exchange::getHttpStatus)
                    .containsOnly(503);
            assertThat(shop.get("/v1/health").toString()).contains("old_orders_away");

            giveFilesBack(shop);
            assertWhole(shop, old);
            assertThat(shop.repeat(first).getOrders(0).getId())
                    .isEqualTo(first.getOrders(0).getId());
            assertThat(shop.world.fleet.inService())
                    .allSatisfy(node -> assertThat(filesOfRows(shop, node)).doesNotContain("absent.list"));
        });
    }

    @Test
    void filesComeFromAStoreThatIsMountedInPlaceOfAHungOne() {
        run(shop -> {
            List<Exchange> old = placeAndSeal(shop);
            restoreWithoutFiles(shop);
            shop.world.backupStore.setTrouble(Trouble.HANGING);
            shop.idle(30);
            shop.world.backupStore.remount();

            giveFilesBack(shop);

            assertWhole(shop, old);
        });
    }

    @Test
    void theKeyOfALostOrderMakesNoSecondOneBeforeItCanBeLookedUp() {
        run(shop -> {
            placeAndSeal(shop);
            shop.world.backupStore.setTrouble(Trouble.DOWN);
            Exchange lost = shop.ask(datedOrder(shop));
            shop.idle(2);
            restoreWithoutFiles(shop);

            assertThat(shop.askOnce(datedOrder(shop)).getHttpStatus()).isEqualTo(202);
            assertThat(shop.askOnce(repeatOf(lost)).getHttpStatus()).isEqualTo(503);

            giveFilesBack(shop);
            assertThat(shop.repeat(lost).getOrders(0).getId())
                    .isEqualTo(lost.getOrders(0).getId());
        });
    }

    @Test
    void aStuckOrderWhoseKeyHasBeenChargedInAnotherHistoryIsNotReplayed() {
        run(shop -> {
            placeAndSeal(shop);
            long beforeMillis = shop.world.story.now().toEpochMilli();
            shop.idle(5);
            shop.fail("refuse authorize");
            Exchange stuck = shop.ask(datedOrder(shop));
            shop.idle(30);
            shop.heal();
            // More orders bring a cut, which seals its key, and then a base that has it.
            shop.place(2);
            shop.idle(65);
            shop.world.backupStore.refuse("/");
            BackupTest.restore(shop, new Restore.Choice(Optional.empty(), beforeMillis, _ -> {}));
            SeenOrder charged = shop.repeat(stuck).getOrders(0);
            assertThat(charged.getId()).isNotEqualTo(stuck.getOrders(0).getId());
            shop.idle(5);

            restoreWithoutFiles(shop);
            shop.world.clients.operate("POST", "/v1/replays", "{}", _ -> {});
            shop.idle(20);
            assertThat(shop.readOnce(stuck.getOrders(0)).getHttpStatus()).isEqualTo(503);

            giveFilesBack(shop);
            shop.world.backupStore.refuse();
            assertThat(shop.read(stuck.getOrders(0)).getStatus()).isEqualTo("cancelled");
            assertThat(shop.repeat(stuck).getOrders(0).getId()).isEqualTo(charged.getId());
        });
    }

    @Test
    void shardsSplitAndADiskIsRebuiltMeanwhileAndAnErasureThenLeavesTheBackup() {
        run(shop -> {
            List<Exchange> old = placeAndSeal(shop);
            restoreWithoutFiles(shop);

            shop.splitTo(2);
            shop.world.fleet.cluster().kill(1);
            shop.world.fleet.cluster().disk(1).wipe();
            shop.world.fleet.startIfDead(1);
            shop.awaitNodes();
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            assertThat(filesOfRows(shop, 1)).contains("absent.list");
            assertThat(shop.askOnce(datedOrder(shop)).getHttpStatus()).isEqualTo(202);

            giveFilesBack(shop);
            assertWhole(shop, old);
            FeedTest.change(shop, Map.of("erase_within", "1m"));
            old.forEach(placing -> shop.decide(Clients.erasing(placing.getCustomer())));
            shop.idle(3 * 65);
            BackupTest.restore(shop, Restore.Choice.LATEST);
            assertThat(shop.read(old)).allMatch(order -> order.getErased() && !order.getBasketLost());
        });
    }

    @Test
    void aRestoredClusterThatIsLostBeforeItsFilesAreBackKeepsItsOldOrdersAndItsNew() {
        run(shop -> {
            List<Exchange> old = placeAndSeal(shop);
            restoreWithoutFiles(shop);
            Exchange fresh = shop.ask(datedOrder(shop));
            shop.idle(5 * 65);

            BackupTest.restore(shop, Restore.Choice.LATEST);
            assertWhole(shop, old);
            assertWhole(shop, List.of(fresh));
        });
    }

    @Test
    void aParentKeepsTheBaseFromWhichItsChildHasYetToFetchFiles() {
        run(shop -> {
            List<Exchange> old = new ArrayList<>();
            for (String customer : shop.world.shoppers.customers().subList(1, 3 * ORDERS)) {
                if (Buckets.shardOf(Buckets.of(customer), 2) == 1) {
                    old.add(shop.ask(shop.world.shoppers.newOrder(customer)));
                }
            }
            shop.idle(30);
            turnOn(shop, Duration.ofMinutes(1), false);
            restoreWithoutFiles(shop);
            shop.world.backupStore.withholdPresentParts();
            shop.splitTo(2);
            shop.idle(5 * 65);

            giveFilesBack(shop);
            assertWhole(shop, old);
            BackupTest.restore(shop, Restore.Choice.LATEST);
            assertWhole(shop, old);
        });
    }

    @Test
    void aPartOfWhichBothCopiesAreMissingIsRefusedBeforeAnythingOpens() {
        run(shop -> {
            placeAndSeal(shop);
            Map<String, byte[]> files = shop.world.backupStore.files();
            Map<String, byte[]> whole = Map.copyOf(files);
            files.keySet().removeIf(name -> name.matches(".*/part-3(\\.copy)?"));

            assertThatThrownBy(() -> shop.world.backups.fromStore(early(shop)))
                    .hasMessageContaining("part-3 is missing");
            files.putAll(whole);
        });
    }

    private static void run(Consumer<Shop> script) {
        Shop.run(PLAN, new SealingEachCheckpoint(2000), script);
    }

    private List<Exchange> placeAndSeal(Shop shop) {
        List<Exchange> placed = shop.place(ORDERS);
        shop.idle(30);
        turnOn(shop, Duration.ofMinutes(1), false);
        return placed;
    }

    private Exchange.Builder datedOrder(Shop shop) {
        List<String> customers = shop.world.shoppers.customers();
        Exchange.Builder order = shop.world.shoppers.newOrder(customers.get(customers.size() - ++lastCustomer));
        order.getPlaceBuilder().setKey(IdempotencyKeys.of(shop.world.story.now().toEpochMilli(), random));
        return order;
    }

    private static Exchange.Builder repeatOf(Exchange placing) {
        return Exchange.newBuilder().setCustomer(placing.getCustomer()).setPlace(placing.getPlace());
    }

    private static Restore.Choice early(Shop shop) {
        shop.world.backups.openEarly(() -> Duration.ZERO);
        return new Restore.Choice(
                Optional.empty(), Long.MAX_VALUE, Restore.DamageHandler.REFUSE, shop.world.backups.earlySource());
    }

    /** Returns once the shard is open, although the backup gives no sealed file. */
    private static void restoreWithoutFiles(Shop shop) {
        shop.world.backups.restoreFromStore(early(shop));
        shop.world.backupStore.withholdParts(() -> true);
        shop.idle(30);
        assertThat(shop.world.backups.areFilesAbsent()).isTrue();
    }

    private static void giveFilesBack(Shop shop) {
        shop.world.backupStore.withholdParts(() -> false);
        shop.world.simulation.runUntil(() -> !shop.world.backups.areFilesAbsent(), Duration.ofMinutes(1));
        shop.idle(10);
    }

    private static List<String> filesOfRows(Shop shop, int node) {
        return shop.world.fleet.cluster().disk(node).list("stores/orders-0/rows");
    }
}
