package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulation.RestoreTest.cutPower;
import static larkspur.simulation.RestoreTest.restore;
import static larkspur.simulation.RestoreTest.run;
import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.SeenOrder;
import larkspur.simulation.RestoreTest.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay renews an order's hold. Each stage of that meets an outage, a restart of all nodes, and a restore. */
class RenewalTest {
    /** Over the longest back-off. */
    private static final int SETTLING_SECONDS = 70;

    /** Where the order was stuck before the replay. */
    enum Origin {
        STOCK("refuse reserve"),
        RESERVED_IN_DOUBT("lose_reply reserve", "refuse lookup"),
        SHIPPING("refuse book"),
        BOOKED_IN_DOUBT("lose_reply book", "refuse lookup"),
        /** It is confirmed, and its hold was taken away before its capture. */
        UNPAID("refuse capture");

        @SuppressWarnings("ImmutableEnumChecker")
        final String[] faults;

        Origin(String... faults) {
            this.faults = faults;
        }
    }

    /** What holds the renewal up. */
    enum Stage {
        VOID("refuse void"),
        VOID_IN_DOUBT("lose_reply void", "refuse lookup"),
        AUTHORIZE("refuse authorize"),
        AUTHORIZE_IN_DOUBT("lose_reply authorize", "refuse lookup");

        @SuppressWarnings("ImmutableEnumChecker")
        final String[] faults;

        Stage(String... faults) {
            this.faults = faults;
        }
    }

    /** What happens between the copy and the restore. */
    enum Since {
        NOTHING,
        CAPTURED,
        /** A new hold is made, and expires before it is used. */
        EXPIRED_AGAIN,
        DECLINED,
        CANCELLED
    }

    static Stream<Arguments> stages() {
        return Stream.of(Origin.values())
                .flatMap(origin -> Stream.of(Stage.values())
                        .flatMap(stage -> Stream.of(true, false).map(givenUp -> Arguments.of(origin, stage, givenUp))));
    }

    static Stream<Arguments> restores() {
        return stages().map(Arguments::get)
                .flatMap(stage -> Stream.of(Since.values())
                        .filter(since -> since != Since.CANCELLED || stage[0] != Origin.UNPAID)
                        .map(since -> Arguments.of(stage[0], stage[1], stage[2], since)));
    }

    @ParameterizedTest
    @MethodSource("stages")
    void aRestartNeitherEndsNorResumesIt(Origin origin, Stage stage, boolean givenUp) {
        for (Layout layout : Layout.values()) {
            run(layout, shop -> {
                SeenOrder order = reach(shop, origin, stage, givenUp);
                List<String> before = cutPower(shop);
                shop.idle(SETTLING_SECONDS);

                if (givenUp) {
                    assertThat(shop.read(order))
                            .extracting(SeenOrder::getStatus, SeenOrder::getReplays, SeenOrder::getCharge)
                            .containsExactly(order.getStatus(), 1, order.getCharge());
                    assertThat(shop.executed().stream().skip(before.size())).isSubsetOf("void");
                    replay(shop, order);
                }
                assertPaidOnce(shop, order);
            });
        }
    }

    @ParameterizedTest
    @MethodSource("restores")
    void afterARestoreOneReplayIsEnough(Origin origin, Stage stage, boolean givenUp, Since since) {
        run(Layout.APART, shop -> {
            SeenOrder order = reach(shop, origin, stage, givenUp);
            Backups.Copy copy = shop.world.backups.take();
            if (since != Since.NOTHING) {
                shop.idle(SETTLING_SECONDS);
                goOn(shop, order, since);
            }
            shop.world.providers.declineEveryCard(false);
            setHoldLifetime(shop, 0);
            restore(shop, copy);
            shop.idle(SETTLING_SECONDS);
            replay(shop, order);

            if (since == Since.CANCELLED || (since == Since.DECLINED && origin != Origin.UNPAID)) {
                assertThat(shop.read(order))
                        .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                        .containsExactly(since == Since.CANCELLED ? "cancelled" : "rejected", "none");
                assertThat(shop.executed()).doesNotContain("capture");
            } else {
                assertPaidOnce(shop, order);
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void aRenewalShowsWhyItWaitsAndGetsStuck(Stage stage) {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = reach(shop, Origin.STOCK, stage, false);
            shop.idle(1);
            SeenOrder waiting = shop.read(order);
            assertThat(waiting.getReason()).isEqualTo("payment_unavailable");
            assertThat(waiting.getAttempt()).isGreaterThan(1);

            shop.idle(20);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason)
                    .containsExactly("stuck", "payment_unavailable");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.heal();
        });
    }

    /** By then the void is tried only once a minute. */
    @Test
    void aLaterReplayOfARenewalGetsStuckWithinItsBudget() {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = reach(shop, Origin.STOCK, Stage.VOID, true);
            shop.idle(60);
            shop.intervene("replay", order);
            while (!shop.read(order).getReason().equals("payment_unavailable")) {
                shop.idle(1);
            }
            shop.idle(Math.toIntExact(shop.world.plan.retryBudget().toSeconds()) + 1);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.heal();
        });
    }

    /** Voids are then down for everyone, so most are never tried. */
    @Test
    void manyRenewalsAtOnceGetStuckWhileVoidsAreDown() {
        Shop.run(shop -> {
            setHoldLifetime(shop, 1800);
            shop.fail("refuse reserve");
            var orders = shop.sell(1);
            shop.idle(20);
            shop.fail("refuse void");
            shop.idle(10);
            shop.post("/v1/replays", "{}");
            shop.idle(20);

            assertThat(shop.read(orders))
                    .extracting(order -> order.getStatus() + " " + order.getReason() + " " + order.getReplays())
                    .containsOnly("stuck payment_unavailable 1");
            shop.heal();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"STOCK", "BOOKED_IN_DOUBT"})
    void aDeclineThatNobodyHeardDoesNotRejectTheOrderAtARestart(Origin origin) {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = strand(shop, origin);
            shop.world.providers.declineEveryCard(true);
            shop.fail(Stage.AUTHORIZE_IN_DOUBT.faults);
            replay(shop, order);
            shop.world.providers.declineEveryCard(false);
            cutPower(shop);
            shop.idle(SETTLING_SECONDS);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            replay(shop, order);
            assertPaidOnce(shop, order);
        });
    }

    /** The providers are then ahead of all that intake has read, though nobody has replayed anything. */
    @Test
    void aRestartDoesNotMoveAnOrderWhoseNewsIntakeHasParked() {
        run(Layout.TOGETHER, shop -> {
            shop.world.fleet.poison().failEvents("intake", true);
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            awaitStuck(shop, order);
            shop.idle(10);
            shop.world.fleet.poison().failEvents("intake", false);
            cutPower(shop);
            shop.idle(SETTLING_SECONDS);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getCharge)
                    .containsExactly("stuck", "uncharged");
        });
    }

    @ParameterizedTest
    @EnumSource
    void aReplayGetsAnOrderPaidWhoseHoldEndedBeforeItsCapture(Layout layout) {
        run(layout, shop -> {
            SeenOrder order = strand(shop, Origin.UNPAID);
            assertThat(shop.read(order).getCharge()).isEqualTo("failed");
            replay(shop, order);
            replay(shop, order);

            assertPaidOnce(shop, order);
            assertThat(shop.executed())
                    .containsExactly("authorize", "reserve", "book", "authorize", "capture", "dispatch");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"replay", "dismiss"})
    void ifItsCardIsDeclinedTheOperatorIsToldAndHasAWayOut(String verb) {
        List<Object> ending = new ArrayList<>();
        Run run = Run.of(1, Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, world -> {
            Shop shop = new Shop(world);
            shop.awaitNodes();
            SeenOrder order = strand(shop, Origin.UNPAID);
            shop.world.providers.declineEveryCard(true);
            replay(shop, order);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getCharge)
                    .containsExactly("confirmed", "failed");
            assertThat(shop.get(Operators.DEAD_LETTERS).findValuesAsString("error"))
                    .singleElement()
                    .asString()
                    .contains("declined");

            shop.world.providers.declineEveryCard(false);
            assertThat(shop.intervene(verb, order).getHttpStatus()).isEqualTo(202);
            shop.idle(10);
            ending.addAll(List.of(shop.read(order).getCharge(), shop.backlog("dead_letters")));
        });

        assertThat(ending).as(run::report).containsExactly(verb.equals("replay") ? "charged" : "failed", 0L);
        SeedsTest.assertPassed(run);
    }

    /** The copy is from before the capture found the hold gone. */
    @ParameterizedTest
    @ValueSource(strings = {"refuse void", "refuse authorize", "lose_reply authorize", "refuse reserve"})
    void theReplayThatNeedsNoOperatorChargesOnceAcrossARestartOrARestore(String fault) {
        for (boolean restored : List.of(false, true)) {
            run(Layout.APART, shop -> {
                setHoldLifetime(shop, 30);
                SeenOrder order = shop.placeHeldUpBy("refuse capture");
                shop.idle(35);
                Backups.Copy copy = shop.world.backups.take();
                setHoldLifetime(shop, 0);
                shop.fail(fault);
                shop.idle(SETTLING_SECONDS);
                assertThat(shop.read(order).getReplays()).isOne();
                if (restored) {
                    restore(shop, copy);
                } else {
                    cutPower(shop);
                }
                shop.idle(SETTLING_SECONDS);
                replay(shop, order);

                assertPaidOnce(shop, order);
            });
        }
    }

    /** The operator may have collected the money by other means. */
    @ParameterizedTest
    @ValueSource(strings = {"refuse book", "refuse capture", ""})
    void aReplayAfterARestoreDoesNotChargeAnOrderThatWasDismissedSinceTheCopy(String faultInCopy) {
        List<String> letters =
                Shop.outcome(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
                    setHoldLifetime(shop, 30);
                    shop.world.providers.overstateHolds();
                    shop.fail(faultInCopy.isEmpty() ? "refuse capture" : faultInCopy);
                    SeenOrder order = shop.place(1).getFirst().getOrders(0);
                    shop.idle(1);
                    Backups.Copy early = shop.world.backups.take();
                    shop.fail("refuse capture");
                    shop.idle(35);
                    shop.heal();
                    setHoldLifetime(shop, 0);
                    shop.idle(SETTLING_SECONDS);
                    Backups.Copy copy = faultInCopy.isEmpty() ? shop.world.backups.take() : early;
                    assertThat(shop.intervene("dismiss", order).getHttpStatus()).isEqualTo(202);
                    shop.idle(5);
                    restore(shop, copy);
                    shop.idle(SETTLING_SECONDS);
                    replay(shop, order);
                    replay(shop, order);

                    assertThat(shop.executed()).doesNotContain("capture");
                    return shop.get(Operators.DEAD_LETTERS).findValuesAsString("error");
                });

        assertThat(letters).isEmpty();
    }

    @Test
    void aDismissalWhoseNoteWasAnswered400ForAWhileOutlastsARestore() {
        List<Object> ending =
                Shop.outcome(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
                    SeenOrder order = strand(shop, Origin.UNPAID);
                    Backups.Copy copy = shop.world.backups.take();
                    shop.world.providers.loseKeysOf("void");
                    long before = shop.world.providers.callsTo(PAYMENT);
                    assertThat(shop.intervene("dismiss", order).getHttpStatus()).isEqualTo(503);
                    shop.idle(300);
                    boolean backedOff = shop.world.providers.callsTo(PAYMENT) - before < 100;
                    shop.world.providers.loseKeysOf();
                    shop.idle(SETTLING_SECONDS);
                    restore(shop, copy);
                    replay(shop, order);
                    return List.of(shop.executed(), shop.backlog("dead_letters"), backedOff);
                });

        assertThat(ending).containsExactly(List.of("authorize", "reserve", "book"), 0L, true);
    }

    @Test
    void aDismissalIsAnsweredOnlyOncePaymentHasItsNote() {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = strand(shop, Origin.UNPAID);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse void");
            assertThat(shop.intervene("dismiss", order, "key").getHttpStatus()).isEqualTo(503);
            shop.heal();
            shop.idle(SETTLING_SECONDS);
            assertThat(shop.intervene("dismiss", order, "key").getHttpStatus()).isEqualTo(202);

            restore(shop, copy);
            replay(shop, order);

            assertThat(shop.executed()).doesNotContain("capture");
        });
    }

    @Test
    void aReplayDoesNotChargeAnOrderWhoseDismissalPaymentCouldNotHandle() {
        List<Object> ending =
                Shop.outcome(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
                    setHoldLifetime(shop, 30);
                    shop.world.providers.overstateHolds();
                    shop.fail("refuse capture");
                    SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                            .getOrders(0);
                    shop.idle(35);
                    shop.heal();
                    shop.idle(SETTLING_SECONDS);
                    shop.world.fleet.poison().failEvents("payment", true);
                    assertThat(shop.intervene("dismiss", order).getHttpStatus()).isEqualTo(503);
                    shop.idle(10);
                    shop.world.fleet.poison().failEvents("payment", false);
                    // A replay gets 503 until payment has tried the dismissal's note again.
                    shop.await(
                            "/v1/customers/" + order.getCustomer() + "/orders/" + order.getId(),
                            seen -> !seen.has("pending_changes"));
                    replay(shop, order);
                    return List.of(
                            shop.executed(),
                            shop.read(order).getCharge(),
                            shop.backlog("dead_letters"),
                            shop.backlog("finishing"));
                });

        assertThat(ending).containsExactly(List.of("authorize", "reserve", "book"), "failed", 0L, 0L);
    }

    /** Leaves an order with a dead letter and an expired hold. */
    private static SeenOrder strand(Shop shop, Origin origin) {
        if (origin == Origin.UNPAID) {
            shop.world.providers.overstateHolds();
        }
        setHoldLifetime(shop, 30);
        shop.fail(origin.faults);
        SeenOrder order = shop.place(1).getFirst().getOrders(0);
        shop.idle(35);
        shop.heal();
        setHoldLifetime(shop, 0);
        shop.await(Operators.DEAD_LETTERS, page -> !page.get("dead_letters").isEmpty());
        return order;
    }

    /** @param givenUp whether the renewal's budget is spent */
    private static SeenOrder reach(Shop shop, Origin origin, Stage stage, boolean givenUp) {
        SeenOrder order = strand(shop, origin);
        shop.fail(stage.faults);
        assertThat(shop.intervene("replay", order).getHttpStatus()).isEqualTo(202);
        shop.idle(givenUp ? 30 : 2);
        assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters")).hasSize(givenUp ? 1 : 0);
        return shop.read(order);
    }

    private static void goOn(Shop shop, SeenOrder order, Since since) {
        shop.heal();
        shop.idle(SETTLING_SECONDS);
        if (since == Since.EXPIRED_AGAIN) {
            setHoldLifetime(shop, 30);
            shop.fail("refuse reserve", "refuse book", "refuse lookup", "refuse capture");
        }
        shop.world.providers.declineEveryCard(since == Since.DECLINED);
        String verb = since == Since.CANCELLED ? "cancel" : "replay";
        assertThat(shop.intervene(verb, order).getHttpStatus()).isEqualTo(202);
        shop.idle(SETTLING_SECONDS);
    }

    private static void replay(Shop shop, SeenOrder order) {
        assertThat(shop.intervene("replay", order).getHttpStatus()).isEqualTo(202);
        shop.idle(SETTLING_SECONDS);
    }

    private static void assertPaidOnce(Shop shop, SeenOrder order) {
        assertThat(shop.read(order))
                .extracting(SeenOrder::getStatus, SeenOrder::getHold, SeenOrder::getCharge)
                .containsExactly("confirmed", "held", "charged");
        assertThat(shop.executed()).containsOnlyOnce("reserve", "book", "capture");
    }

    private static void setHoldLifetime(Shop shop, int seconds) {
        shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':" + seconds + "}");
    }
}
