package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import larkspur.events.OrderRef;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a shard answers after a cold start, while a witness that could show its folders to be old is silent. */
class SilentWitnessTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);
    private static final Plan SMALL = Shop.small(BUDGET, Duration.ofSeconds(1), 4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderThatOnlyPaymentKnowsIsNotDeniedWhilePaymentIsDown(boolean servicesApart) {
        Shop.run(servicesApart ? Shop.apart(BUDGET, 4) : SMALL, Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder lost = shop.placeHeldUpBy("refuse reserve");
            shop.world.backups.rollBack(copy, () -> shop.takeDown(PAYMENT));
            shop.awaitNodes();
            shop.idle(30);

            assertThat(shop.readOnce(lost).getHttpStatus()).isEqualTo(503);
            assertThatThrownBy(() -> shop.get("/v1/orders")).hasMessageContaining("did not answer");
            SeenOrder meanwhile = shop.place(1).getFirst().getOrders(0);
            assertThat(shop.readOnce(meanwhile).getHttpStatus()).isEqualTo(200);

            int leader = CutLinkTest.leaderOf(shop, "intake", List.of(0, 1, 2));
            shop.world.fleet.cluster().kill(leader);
            shop.idle(10);
            shop.world.fleet.startIfDead(leader);
            shop.awaitNodes();
            assertThat(shop.readOnce(lost).getHttpStatus()).isEqualTo(503);

            shop.heal();
            shop.awaitRecovery();
            shop.awaitRest();
            assertThat(readAndList(shop, lost)).containsOnly(200);
            assertThat(shop.get("/v1/orders").toString()).contains(lost.getId());
            assertThat(shop.read(meanwhile).getCharge()).isEqualTo("charged");
        });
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
    @EnumSource
    void afterAPowerCutOrdersAreReadAndListedWhileAProviderIsDown(Provider down) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.cutPower(() -> shop.takeDown(down));
            assertThat(readAndList(shop, order)).containsOnly(200);

            shop.heal();
            shop.idle(2);
            shop.takeDown(down);
            shop.deploy(false);
            assertThat(readAndList(shop, order)).containsOnly(200);
        });
    }

    @Test
    void anOrderThatNoWitnessKnowsIsNotDenied() {
        List<Integer> statuses = Shop.outcome(SMALL, Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder lost = shop.placeHeldUpBy("refuse authorize");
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
        SeenOrder lost = shop.placeHeldUpBy("refuse authorize");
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

    @Test
    @ExpectedToFail(value = "Nothing outside the true folders has heard of it", withExceptions = KnownFailure.class)
    void noExportLeavesOutAnOrderThatNoWitnessKnows() {
        boolean exported = Shop.outcome(SMALL, Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder lost = shop.placeHeldUpBy("refuse authorize");
            shop.world.backups.rollBack(copy, shop::heal);
            shop.awaitRecovery();
            return shop.get("/v1/orders").toString().contains(lost.getId());
        });

        KnownFailure.of(() -> assertThat(exported).isTrue());
    }

    @Test
    @ExpectedToFail(value = "It must be shown after a power cut in an outage", withExceptions = KnownFailure.class)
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

        KnownFailure.of(() -> assertThat(shown).extracting(SeenOrder::getStatus).doesNotContain("pending"));
    }

    @Test
    @ExpectedToFail(value = "Lists must be served after a power cut in an outage", withExceptions = KnownFailure.class)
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

        KnownFailure.of(() -> assertThat(statuses).containsOnly(503));
    }

    @Test
    @ExpectedToFail(value = "Lists must be served after a power cut in an outage", withExceptions = KnownFailure.class)
    void noListLeavesOutAnOrderThatOnlyTheBackupKnowsWhileItsStoreIsDown() {
        Shop shop = new Shop(new World(1, SMALL, Plant.NONE));
        List<Integer> statuses = readAndList(shop, loseAnOrderThatOnlyASilentBackupKnows(shop));

        KnownFailure.of(() -> assertThat(statuses).containsOnly(503));
    }

    private static SeenOrder loseAnOrderThatOnlyASilentBackupKnows(Shop shop) {
        shop.awaitNodes();
        BackupTest.turnOn(shop, Duration.ofDays(7), false);
        Backups.Copy copy = shop.world.backups.take();
        SeenOrder lost = shop.placeHeldUpBy("refuse authorize");
        shop.idle(3);
        shop.world.recoveries.stayAway();
        shop.world.backups.rollBack(copy, () -> shop.world.backupStore.setTrouble(BackupStore.Trouble.DOWN));
        shop.awaitNodes();
        shop.idle(30);
        return lost;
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
