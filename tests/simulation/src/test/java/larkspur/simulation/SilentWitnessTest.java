package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URLDecoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.events.OrderRef;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.transport.HttpClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard answers after a cold start, while a witness that could show its folders to be old is silent, or has been. */
class SilentWitnessTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);
    private static final Plan SMALL = Shop.small(BUDGET, Duration.ofSeconds(1), 4);

    /** The warehouse is down from the copy on, so only payment hears of the order. It is down in its turn when the old folders start. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldFoldersThatOnlyPaymentCanExposeServeNothingWhilePaymentIsDown(boolean servicesApart) {
        Shop.run(servicesApart ? Shop.apart(BUDGET, 4) : SMALL, Plant.NONE, shop -> {
            SeenOrder kept = shop.placeHeldUpBy();
            Backups.Copy copy = shop.world.backups.take();
            shop.takeDown(WAREHOUSE);
            SeenOrder lost = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.world.backups.rollBack(copy, () -> shop.takeDown(PAYMENT));
            shop.awaitNodes();
            shop.idle(30);

            assertServesNothing(shop, kept, lost);
            assertThat(shop.get("/v1/cluster").findValues("waiting_shards").toString())
                    .contains("payment-r0 can't say whether its data is the latest");

            int leader = CutLinkTest.leaderOf(shop, "intake", List.of(0, 1, 2));
            shop.world.fleet.cluster().kill(leader);
            shop.idle(10);
            shop.world.fleet.startIfDead(leader);
            shop.awaitNodes();
            assertServesNothing(shop, kept, lost);

            shop.heal();
            shop.awaitRecovery();
            assertThat(readAndList(shop, lost)).containsOnly(200);
            assertThat(shop.get("/v1/orders").toString()).contains(lost.getId());
        });
    }

    /** The copy is from an outage of payment, so it does not wait for payment. The warehouse has heard of what followed. */
    @Test
    void oldFoldersFromAnOutageOfPaymentAreExposedByTheWarehouse() {
        Shop shop = new Shop(new World(1, SMALL, Plant.NONE));
        shop.awaitNodes();
        shop.world.recoveries.stayAway();
        shop.takeDown(PAYMENT);
        shop.idle(3);
        Backups.Copy copy = shop.world.backups.take();
        SeenOrder lost = shop.place(1).getFirst().getOrders(0);
        shop.idle(1);

        shop.world.backups.rollBack(copy, () -> {});
        shop.awaitNodes();

        assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);
        assertServesNothing(shop, lost);
    }

    @Test
    void anOrderThatOnlyTheBackupKnowsIsNotDeniedWhileItsStoreIsDown() {
        Shop shop = new Shop(new World(1, SMALL, Plant.NONE));
        SeenOrder lost = loseAnOrderThatOnlyASilentBackupKnows(shop);

        assertThat(shop.readOnce(lost).getHttpStatus()).isEqualTo(503);

        shop.world.backupStore.setTrouble(BackupStore.Trouble.NONE);
        shop.idle(5);
        assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);
    }

    @ParameterizedTest
    @CsvSource({"PAYMENT, refuse, false", "PAYMENT, hang, false", "WAREHOUSE, refuse, false", "PAYMENT, refuse, true"})
    void afterAPowerCutInAnOutageOrdersAreAcceptedReadAndListed(Provider down, String fault, boolean servicesApart) {
        Shop.run(servicesApart ? Shop.apart(BUDGET, 4) : SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.world.providers.put(down, "faults", "[{'fault':'" + fault + "'}]");
            shop.idle(3);

            for (int cuts = 0; cuts < 2; cuts++) {
                shop.cutPower(() -> {});
                assertThat(readAndList(shop, order)).containsOnly(200);
                assertThat(shop.askOnce(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                                .getHttpStatus())
                        .isEqualTo(202);
            }
            shop.heal();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/fences", "/v1/fence"})
    void aColdStartDoesNotWaitOutTheCallTimeoutForALostRequest(String path) {
        AtomicBoolean losesOne = new AtomicBoolean();
        Plant lossy = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> {
                    String text = URLDecoder.decode(request.query(), UTF_8) + new String(request.body(), UTF_8);
                    if (request.path().equals(path) && text.contains("/s0/") && losesOne.getAndSet(false)) {
                        loop.schedule(timeout, () -> then.accept(new HttpClient.InDoubt("timed out")));
                    } else {
                        client.send(request, timeout, then);
                    }
                };
            }
        };
        Shop.run(Shop.small(BUDGET, Duration.ofSeconds(30), 4), lossy, shop -> {
            SeenOrder order = shop.placeHeldUpBy();

            shop.cutPower(() -> losesOne.set(true));

            assertThat(losesOne).isFalse();
            assertThat(readAndList(shop, order)).containsOnly(200);
        });
    }

    /** The next leader has yet to hear from any witness when it loses power too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutageIsRememberedThoughTheNodesGoDownOneAfterAnother(boolean ofTheStore) {
        Plant slowLeases = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> loop.schedule(
                        Duration.ofMillis(request.path().equals(HeardLeases.PATH) ? 600 : 0),
                        () -> client.send(request, timeout, then));
            }
        };
        Shop.run(SMALL, slowLeases, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            SeenOrder order = shop.placeHeldUpBy();
            if (ofTheStore) {
                shop.world.backupStore.setTrouble(BackupStore.Trouble.DOWN);
            } else {
                shop.takeDown(PAYMENT);
            }
            shop.idle(5);
            shop.world.fleet.cluster().kill(CutLinkTest.leaderOf(shop, "intake", List.of(0, 1, 2)));
            shop.read(order);
            shop.world.simulation.runFor(Duration.ofMillis(300));

            shop.cutPower(() -> {});

            assertThat(readAndList(shop, order)).containsOnly(200);
            shop.heal();
            shop.world.backupStore.setTrouble(BackupStore.Trouble.NONE);
        });
    }

    /** Nothing tells this from the first test. */
    @ParameterizedTest
    @EnumSource
    void aProviderThatGoesDownDuringAPowerCutKeepsTheShardWaitingUntilItIsBack(Provider down) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.cutPower(() -> shop.takeDown(down));
            assertServesNothing(shop, order);

            shop.heal();
            shop.idle(6);

            assertThat(readAndList(shop, order)).containsOnly(200);
        });
    }

    @Test
    void aShardThatRunsGoesOnWithoutAnyWitnessThroughARollingRestart() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            SeenOrder order = shop.placeHeldUpBy();
            shop.takeDown(Provider.values());
            shop.world.backupStore.setTrouble(BackupStore.Trouble.DOWN);
            shop.idle(30);
            shop.deploy(false);

            assertThat(readAndList(shop, order)).containsOnly(200);
            assertThat(shop.askOnce(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                            .getHttpStatus())
                    .isEqualTo(202);
            shop.heal();
            shop.world.backupStore.setTrouble(BackupStore.Trouble.NONE);
        });
    }

    /** With backup-wait the store is the only witness of the last orders. */
    @ParameterizedTest
    @CsvSource({"false, 200", "true, 503"})
    void aPowerCutInAnOutageOfTheStoreWaitsForItOnlyWithBackupWait(boolean waits, int status) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), waits);
            SeenOrder order = shop.placeHeldUpBy();
            shop.world.backupStore.setTrouble(BackupStore.Trouble.DOWN);
            shop.idle(5);

            shop.cutPower(() -> {});

            assertThat(readAndList(shop, order)).containsOnly(status);
            shop.world.backupStore.setTrouble(BackupStore.Trouble.NONE);
        });
    }

    /** The lease runs out while the nodes find each other and elect their leaders. */
    @Test
    void aColdStartServesWithinASecondOfItsLeasesEnd() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            shop.placeHeldUpBy();
            shop.world.fleet.inService().forEach(shop.world.fleet.cluster()::losePower);
            long startMicros = shop.world.story.micros();
            shop.world.fleet.inService().forEach(shop.world.fleet::startIfDead);

            Exchange placed = shop.place(1).getFirst();

            assertThat(placed.getAnsweredMicros() - startMicros).isBetween(4_000_000L, 5_000_000L);
        });
    }

    @Test
    void anOrderThatNoWitnessKnowsIsNotDenied() {
        List<Integer> statuses = Shop.outcome(SMALL, Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder lost = placeUnheard(shop);
            shop.world.backups.rollBack(copy, shop::heal);
            shop.awaitRecovery();
            return readAndList(shop, lost);
        });

        assertThat(statuses).doesNotContain(404);
    }

    @Test
    void anOrderThatNoWitnessKnowsIsNotDeniedAfterLaterOrdersAndStartsButOnlyAfterARecovery() {
        Shop shop = new Shop(new World(1, Shop.small(BUDGET, Duration.ofSeconds(1), 50), Plant.NONE));
        shop.awaitNodes();
        shop.placeHeldUpBy();
        Backups.Copy copy = shop.world.backups.take();
        SeenOrder lost = placeUnheard(shop);
        shop.world.backups.rollBack(copy, shop::heal);
        shop.awaitRecovery();
        for (int start = 0; start < 40; start++) {
            shop.placeHeldUpBy();
            shop.cutPower(() -> {});
        }
        shop.idle(5);

        assertThat(shop.readOnce(lost).getProblem()).isEqualTo("order_unknown");
        assertThatThrownBy(() -> shop.get("/v1/orders/" + lost.getId())).hasMessageContaining("did not answer");

        shop.restore(shop.world.backups.take());
        assertThat(shop.readOnce(lost).getProblem()).isEqualTo("order_unknown");
    }

    @Test
    void onlyAnIdThatCannotBeTheCustomersIsDenied() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();

            assertThat(shop.readOnce(madeUpBefore(order)).getProblem()).isEqualTo("order_unknown");
            assertThat(shop.readOnce(order.toBuilder().setId("ord_mistyped").build())
                            .getHttpStatus())
                    .isEqualTo(404);
        });
    }

    /** No provider has been called for it, but both have heard through the leases that the shard wrote more. */
    @Test
    void noExportLeavesOutAnOrderThatNoCallHasNamedUntilAnOperatorAcceptsItsLoss() {
        Shop shop = new Shop(new World(1, SMALL, Plant.NONE));
        shop.awaitNodes();
        shop.world.recoveries.stayAway();
        Backups.Copy copy = shop.world.backups.take();
        SeenOrder lost = shop.placeHeldUpBy("refuse authorize");

        shop.world.backups.rollBack(copy, shop::heal);
        shop.awaitNodes();

        assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);
        assertServesNothing(shop, lost);
    }

    /** The stated limit, and the option that closes it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollbackThatNoWitnessHasHeardOfPassesUnlessOrdersWaitForTheBackup(boolean waits) {
        Shop shop = new Shop(new World(1, SMALL, Plant.NONE));
        shop.awaitNodes();
        shop.world.recoveries.stayAway();
        if (waits) {
            BackupTest.turnOn(shop, Duration.ofDays(7), true);
        }
        Backups.Copy copy = shop.world.backups.take();
        placeUnheard(shop);

        shop.world.backups.rollBack(copy, shop::heal);
        shop.awaitNodes();

        assertThat(shop.world.fleet.closures().closedShards()).hasSize(waits ? 1 : 0);
    }

    @Test
    void anOrderOfTheCopyDoesNotGoBackWhileTheProvidersAreDown() {
        List<SeenOrder> shown = Shop.outcome(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.awaitRest();
            shop.world.backups.rollBack(copy, () -> shop.takeDown(Provider.values()));
            shop.awaitNodes();
            Exchange read = shop.readOnce(order);
            shop.heal();
            shop.awaitRecovery();
            return read.getOrdersList();
        });

        assertThat(shown).isEmpty();
    }

    @Test
    void noListLeavesOutAnOrderThatOnlyPaymentKnowsWhilePaymentIsDown() {
        List<Integer> statuses = Shop.outcome(SMALL, Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder lost = shop.placeHeldUpBy("refuse reserve");
            shop.world.backups.rollBack(copy, () -> shop.takeDown(PAYMENT));
            shop.awaitNodes();
            List<Integer> answers = readAndList(shop, lost);
            shop.heal();
            shop.awaitRecovery();
            return answers;
        });

        assertThat(statuses).containsOnly(503);
    }

    @Test
    void noListLeavesOutAnOrderThatOnlyTheBackupKnowsWhileItsStoreIsDown() {
        Shop shop = new Shop(new World(1, SMALL, Plant.NONE));
        List<Integer> statuses = readAndList(shop, loseAnOrderThatOnlyASilentBackupKnows(shop));

        assertThat(statuses).containsOnly(503);
    }

    private static SeenOrder loseAnOrderThatOnlyASilentBackupKnows(Shop shop) {
        shop.awaitNodes();
        BackupTest.turnOn(shop, Duration.ofDays(7), false);
        Backups.Copy copy = shop.world.backups.take();
        SeenOrder lost = placeUnheard(shop);
        shop.idle(3);
        shop.world.recoveries.stayAway();
        shop.world.backups.rollBack(copy, () -> {
            shop.heal();
            shop.world.backupStore.setTrouble(BackupStore.Trouble.DOWN);
        });
        shop.awaitNodes();
        shop.idle(30);
        return lost;
    }

    /** Both providers are down from now on. */
    private static SeenOrder placeUnheard(Shop shop) {
        shop.takeDown(Provider.values());
        return shop.place(1).getFirst().getOrders(0);
    }

    private static void assertServesNothing(Shop shop, SeenOrder... orders) {
        for (SeenOrder order : orders) {
            assertThat(readAndList(shop, order)).containsOnly(503);
        }
        assertThat(shop.askOnce(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                        .getHttpStatus())
                .isEqualTo(503);
        assertThatThrownBy(() -> shop.get("/v1/orders")).hasMessageContaining("did not answer");
    }

    private static SeenOrder madeUpBefore(SeenOrder order) {
        return order.toBuilder()
                .setId(OrderRef.of(order.getCustomer(), OrderRef.stampOf(order.getId()) - 1)
                        .id())
                .build();
    }

    private static List<Integer> readAndList(Shop shop, SeenOrder order) {
        Exchange.Builder list = Exchange.newBuilder()
                .setCustomer(order.getCustomer())
                .setList(ListPage.newBuilder().setLimit(10));
        return List.of(shop.readOnce(order).getHttpStatus(), shop.askOnce(list).getHttpStatus());
    }
}
