package larkspur.simulation;

import static larkspur.simulation.ArchiveMoveTest.putBack;
import static larkspur.simulation.ArchiveMoveTest.troubles;
import static larkspur.simulation.ArchiveTest.awaitOrdersOnNodes;
import static larkspur.simulation.ArchiveTest.placeOrders;
import static larkspur.simulation.ArchiveTest.withArchivedOrder;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an archive serves while it lacks some of its files. */
class ArchiveGapTest {
    @Test
    void lostIndexesAreRebuiltFromTheFilesOfOrders() {
        withArchivedOrder((shop, first) -> {
            List<Exchange> placed = new ArrayList<>(shop.place(40));
            placed.add(first);
            awaitOrdersOnNodes(shop, 0);
            shop.refund(first.getOrders(0), "part", 1);
            awaitOrdersOnNodes(shop, 0);
            List<SeenOrder> before = shop.read(placed);
            Map<String, byte[]> copy = new HashMap<>(shop.world.objectStores.files());
            copy.keySet().removeIf(name -> name.contains("/index/"));
            putBack(shop, copy);
            shop.cutPower(() -> {});
            shop.idle(120);

            assertThat(placed).allMatch(order -> statusOf(shop, order) == 200);
            assertThat(shop.read(placed)).isEqualTo(before);
            assertThat(troubles(shop)).isEmpty();
        });
    }

    @Test
    void onlyTheListsOfCustomersWithLostOrdersAreRefused() {
        withArchivedOrder((shop, _) -> {
            List<Exchange> early = shop.place(2);
            String spared = early.getFirst().getCustomer();
            String hit = early.getLast().getCustomer();
            awaitOrdersOnNodes(shop, 0);
            Map<String, byte[]> copy = Map.copyOf(shop.world.objectStores.files());
            Exchange lost = shop.ask(shop.world.shoppers.newOrder(hit));
            shop.place(30);
            awaitOrdersOnNodes(shop, 0);
            Map<String, byte[]> all = putBack(shop, copy);
            List.of(spared, hit).forEach(customer -> shop.ask(shop.world.shoppers.newOrder(customer)));
            awaitOrdersOnNodes(shop, 0);
            shop.splitTo(6);

            assertThat(list(shop, spared).getOrdersList()).hasSize(2);
            assertThat(list(shop, hit).getHttpStatus()).isEqualTo(503);
            assertThat(statusOf(shop, early.getLast())).isEqualTo(200);
            assertThat(statusOf(shop, lost)).isEqualTo(503);
            shop.world.objectStores.files().putAll(all);
        });
    }

    @Test
    void aCopyThatWasOutdatedBeforeItsOrderLeftTheNodesIsNotShown() {
        withArchivedOrder((shop, _) -> {
            ObjectStores stores = shop.world.objectStores;
            int files = stores.files().size();
            List<Boolean> begun = new ArrayList<>();
            stores.delayWrites(Duration.ofSeconds(2));
            stores.afterEachUploadBegins(() -> begun.add(true));
            Exchange order = placeOrders(shop, 1).getFirst();
            shop.world.simulation.runUntil(() -> !begun.isEmpty(), Duration.ofMinutes(1));
            assertThat(shop.refund(order.getOrders(0), "return", 0).getHttpStatus())
                    .isEqualTo(202);
            shop.world.simulation.runUntil(() -> stores.files().size() == files + 2, Duration.ofMinutes(1));
            Map<String, byte[]> copy = Map.copyOf(stores.files());
            stores.delayWrites(Duration.ZERO);
            awaitOrdersOnNodes(shop, 0);
            Map<String, byte[]> all = putBack(shop, copy);

            assertThat(statusOf(shop, order)).isEqualTo(503);
            stores.files().putAll(all);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void whicheverFilesAreLostEachOrderWhoseLatestCopyIsLeftIsServedAndNoAnswerIsWrong(int seed) {
        Random random = new Random(seed);
        withArchivedOrder((shop, _) -> {
            Map<String, byte[]> files = shop.world.objectStores.files();
            List<Exchange> placed = new ArrayList<>();
            Set<Exchange> endangered = new HashSet<>();
            Set<String> lost = new HashSet<>();
            for (int round = 0; round < 8; round++) {
                Set<String> earlier = Set.copyOf(files.keySet());
                List<Exchange> touched = new ArrayList<>(shop.place(1 + random.nextInt(6)));
                placed.addAll(touched);
                Exchange old = placed.get(random.nextInt(placed.size()));
                touched.add(shop.ask(shop.world.shoppers.newOrder(old.getCustomer())));
                placed.add(touched.getLast());
                if (shop.refund(old.getOrders(0), "round-" + round, 1).getHttpStatus() == 202) {
                    touched.add(old);
                }
                if (round == seed) {
                    shop.splitTo(5);
                }
                awaitOrdersOnNodes(shop, 0);
                boolean losesOrders = random.nextInt(3) == 0;
                endangered.removeAll(touched);
                endangered.addAll(losesOrders ? touched : List.of());
                files.keySet().stream()
                        .filter(name -> !earlier.contains(name))
                        .filter(name -> name.contains("/index/") ? random.nextInt(4) > 0 : losesOrders)
                        .forEach(lost::add);
            }
            List<SeenOrder> truth = shop.read(placed);
            Map<String, byte[]> copy = new HashMap<>(files);
            copy.keySet().removeAll(lost);
            Map<String, byte[]> all = putBack(shop, copy);
            shop.cutPower(() -> {});
            shop.idle(60);

            for (int index = 0; index < placed.size(); index++) {
                Exchange order = placed.get(index);
                assertThat(shop.readOnce(truth.get(index)).getOrdersList())
                        .isEqualTo(endangered.contains(order) ? List.of() : List.of(truth.get(index)));
                Exchange list = list(shop, order.getCustomer());
                if (list.getHttpStatus() != 503) {
                    assertThat(list.getOrdersList())
                            .containsExactlyInAnyOrderElementsOf(truth.stream()
                                    .filter(other -> other.getCustomer().equals(order.getCustomer()))
                                    .toList());
                }
            }
            files.putAll(all);
        });
    }

    @Test
    void anArchiveThatHangsIsNamedThoughNobodyReadsIt() {
        withArchivedOrder((shop, _) -> {
            shop.world.objectStores.begin(1, ObjectStores.Trouble.HANGING);
            shop.idle(100);
            assertThat(troubles(shop)).singleElement().asString().contains("/archive has not answered");

            shop.world.objectStores.end(1);
            shop.idle(65);
            assertThat(troubles(shop)).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatIsLostOrWentToACloneIsNamedWithinMinutesThoughNobodyReadsIt(boolean clone) {
        Shop.run(shop -> {
            ObjectStores stores = shop.world.objectStores;
            stores.checkEvery(Duration.ofDays(7));
            ArchiveTest.archiveAnOrder(shop);
            shop.idle(30);
            Map<String, byte[]> before = Map.copyOf(stores.files());
            placeOrders(shop, 1);
            awaitOrdersOnNodes(shop, 0);
            Map<String, byte[]> all = Map.copyOf(stores.files());
            stores.files().keySet().removeIf(name -> !before.containsKey(name) && (clone || name.contains("/orders/")));
            shop.idle(120);

            assertThat(troubles(shop)).singleElement().asString().containsPattern("/orders/.* is missing");
            stores.files().putAll(all);
        });
    }

    @Test
    void aRecoveredShardWaitsForASlowArchiveFarLessThanOnceAFile() {
        withArchivedOrder((shop, _) -> {
            Backups.Copy backup = shop.world.backups.take();
            List<Exchange> lost = new ArrayList<>();
            while (lost.size() < 40) {
                lost.addAll(placeOrders(shop, 1));
                awaitOrdersOnNodes(shop, 0);
            }
            shop.world.objectStores.neverStall();
            shop.world.objectStores.delayWrites(Duration.ofSeconds(1));
            shop.restore(backup);
            shop.idle(15);

            assertThat(statusOf(shop, lost.getFirst())).isEqualTo(200);
            assertThat(list(shop, lost.getFirst().getCustomer()).getOrdersList())
                    .hasSize(41)
                    .noneMatch(SeenOrder::getBasketLost);
            shop.world.objectStores.delayWrites(Duration.ZERO);
        });
    }

    @Test
    void newOrdersAreAcceptedWhileARecoveryWithoutTheProvidersListsWaitsForTheArchive() {
        withArchivedOrder((shop, old) -> {
            Backups.Copy backup = shop.world.backups.take();
            shop.refund(old.getOrders(0), "return", 0);
            awaitOrdersOnNodes(shop, 0);
            List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);
            shop.world.recoveries.forgetLostOrders();
            shop.world.plan.founders().forEach(node -> shop.world.objectStores.begin(node, ObjectStores.Trouble.DOWN));
            shop.restore(backup);

            assertThat(shop.askOnce(shop.world.shoppers.newOrder(old.getCustomer()))
                            .getHttpStatus())
                    .isEqualTo(202);
            assertThat(statusOf(shop, old)).isEqualTo(503);
            assertThat(list(shop, old.getCustomer()).getHttpStatus()).isEqualTo(503);
            shop.world.plan.founders().forEach(shop.world.objectStores::end);
        });
    }

    private static int statusOf(Shop shop, Exchange placed) {
        return shop.readOnce(placed.getOrders(0)).getHttpStatus();
    }

    private static Exchange list(Shop shop, String customer) {
        Exchange.Builder request = Exchange.newBuilder().setCustomer(customer);
        request.getListBuilder().setLimit(50);
        return shop.askOnce(request);
    }
}
