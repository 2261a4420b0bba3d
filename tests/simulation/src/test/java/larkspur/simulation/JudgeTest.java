package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Falsifies one answer of a sound run, which the judge must then fail. */
class JudgeTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    @Test
    void anAnswerThatARestoreForgotHadToBeTrue() {
        assertFails("Before a restore, P15", shop -> forgetAnAnswer(shop, order -> order.setHold("held")));
    }

    @Test
    void aVersionThatARestoreForgotMustBePassed() {
        assertFails("its version did not rise", shop -> forgetAnAnswer(shop, order -> order.setVersion(1L << 60)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cancelled", "rejected"})
    void anEndingThatARestoreForgotMustStand(String status) {
        assertFails(
                "a final status changed",
                shop -> forgetAnAnswer(shop, order -> order.setStatus(status).setStep("done")));
    }

    @Test
    void aCancellationMustStandEvenAfterARollbackThatWentUnseen() {
        assertFails("a final status changed", shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            Backups.Copy copy = shop.world.backups.take();
            falsify(
                    shop,
                    shop.ask(Clients.reading(order)),
                    seen -> seen.setStatus("cancelled").setStep("done"));
            shop.world.backups.rollBack(copy, shop::heal);
        });
    }

    @Test
    void anOrderOfTheCopyMayNotLoseItsBasket() {
        assertFails("P1 ", shop -> {
            Exchange placing = shop.place(1).getFirst();
            shop.idle(1);
            shop.restore(shop.world.backups.take());
            falsify(shop, placing, order -> order.setContentsDigest(Recollection.NO_BASKET));
        });
    }

    @Test
    void aShipmentMayNeitherVanishNorDouble() {
        for (UnaryOperator<SeenOrder.Builder> lie : List.<UnaryOperator<SeenOrder.Builder>>of(
                SeenOrder.Builder::clearShipments, seen -> seen.addShipments(seen.getShipments(0)))) {
            assertFails("P30 ", shop -> {
                SeenOrder order = shop.placeHeldUpBy();
                shop.decide(Clients.shipping(order, "parcel"));
                falsify(shop, readLater(shop, order), lie);
            });
        }
    }

    @Test
    void anErasedOrderMayNeitherShowItsAddressNorLoseItsLines() {
        List.<UnaryOperator<SeenOrder.Builder>>of(seen -> seen.setErased(false), seen -> seen.setContentsDigest(1))
                .forEach(lie -> assertFails("P31 ", shop -> {
                    SeenOrder order = shop.placeHeldUpBy();
                    shop.decide(Clients.erasing(order.getCustomer()));
                    falsify(shop, readLater(shop, order), lie);
                }));
    }

    @Test
    void noOrderMayReadAnUnknownCharge() {
        assertFails("charge unknown", shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            shop.cutPower(() -> {});
            falsify(shop, shop.ask(Clients.reading(order)), seen -> seen.setCharge("unknown"));
            shop.heal();
        });
    }

    @Test
    void aRefusalWhileAShardHasNoLeaderLowersTheFloorOfNoOther() {
        Plan plan = Plan.scripted(
                List.of("", "", ""), 2, 40, Duration.ofMinutes(15), Duration.ofSeconds(1), Plan.SMALL_LOG, 9);
        Consumer<Shop> refusedInAnElection = shop -> {
            shop.fail("refuse authorize");
            shop.place(3);
            shop.world.fleet.inService().forEach(shop.world.fleet.cluster()::kill);
            shop.world.fleet.leaders().noteLeaderlessShards();
            shop.world.simulation.runFor(Duration.ofMillis(1));
            inventARefusal(shop);
            shop.world.fleet.inService().forEach(shop.world.fleet::startIfDead);
            shop.awaitNodes();
            shop.heal();
        };

        Shop.run(plan, Plant.NONE, refusedInAnElection);
        assertThatThrownBy(() -> Shop.run(plan, Plant.NONE, refusedInAnElection.andThen(JudgeTest::inventARefusal)))
                .hasMessageContaining("FAILED:\n- P8");
    }

    private static void forgetAnAnswer(Shop shop, UnaryOperator<SeenOrder.Builder> change) {
        SeenOrder order = shop.placeHeldUpBy("refuse authorize");
        Backups.Copy copy = shop.world.backups.take();
        shop.idle(1);
        falsify(shop, shop.ask(Clients.reading(order)), change);
        shop.restore(copy);
    }

    private static Exchange readLater(Shop shop, SeenOrder order) {
        shop.idle(1);
        return shop.ask(Clients.reading(order));
    }

    private static void falsify(Shop shop, Exchange answer, UnaryOperator<SeenOrder.Builder> change) {
        List<Exchange> history = shop.world.clients.history();
        history.set(
                history.indexOf(answer),
                answer.toBuilder()
                        .setOrders(0, change.apply(answer.getOrders(0).toBuilder()))
                        .build());
    }

    private static void inventARefusal(Shop shop) {
        long now = shop.world.story.micros();
        shop.world
                .clients
                .history()
                .add(shop.world
                        .shoppers
                        .newOrder("customer-8")
                        .setSentMicros(now)
                        .setAnsweredMicros(now)
                        .setHttpStatus(503)
                        .setProblem("backlog_full")
                        .build());
    }

    private static void assertFails(String finding, Consumer<Shop> script) {
        Run run = Run.of(1, SMALL, Plant.NONE, world -> {
            Shop shop = new Shop(world);
            shop.awaitNodes();
            script.accept(shop);
        });

        assertThat(run.failures()).as(run::report).anyMatch(failure -> failure.contains(finding));
    }
}
