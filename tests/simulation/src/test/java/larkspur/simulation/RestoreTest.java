package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes are restored from a copy that is older than what the providers have done, and they have forgotten its keys. */
class RestoreTest {
    private static final Duration RETRY_BUDGET = Duration.ofSeconds(5);
    private static final List<String> FORWARD = List.of("authorize", "reserve", "book", "capture");

    /** Long enough for an order that keeps failing to be parked, after a last try. */
    private static final int PARKING_SECONDS = 20;

    enum Layout {
        TOGETHER,
        APART
    }

    /** Where the order is in the copy. */
    enum State {
        WAITING_AT_PAYMENT("authorize"),
        WAITING_AT_STOCK("reserve"),
        WAITING_AT_SHIPPING("book"),
        CAPTURING("capture"),
        WAITING_AT_PAYMENT_IN_DOUBT("authorize"),
        WAITING_AT_STOCK_IN_DOUBT("reserve"),
        WAITING_AT_SHIPPING_IN_DOUBT("book"),
        CAPTURING_IN_DOUBT("capture"),
        STUCK_AT_PAYMENT("authorize"),
        STUCK_AT_STOCK("reserve"),
        STUCK_AT_SHIPPING("book"),
        STUCK_AT_PAYMENT_IN_DOUBT("authorize"),
        STUCK_AT_STOCK_IN_DOUBT("reserve"),
        STUCK_AT_SHIPPING_IN_DOUBT("book"),
        STUCK_ON_POISON("authorize"),
        REPLAYING_AT_PAYMENT("authorize"),
        REPLAYING_AT_STOCK("reserve"),
        REPLAYING_AT_SHIPPING("book");

        final String operation;

        State(String operation) {
            this.operation = operation;
        }

        boolean isAtOrBefore(String other) {
            return FORWARD.indexOf(operation) <= FORWARD.indexOf(other);
        }

        boolean is(String word) {
            return name().contains(word);
        }
    }

    /** What happens to the order between the copy and the restore. */
    enum Ending {
        NOTHING("capture"),
        /** It is replayed if it is stuck, and is then held up at the next call. */
        ONE_MORE_STEP("book"),
        CAPTURED("capture"),
        DECLINED("authorize"),
        OUT_OF_STOCK("reserve"),
        OUT_OF_STOCK_BUT_NOT_VOIDED("reserve"),
        UNDELIVERABLE("book"),
        UNDELIVERABLE_BUT_NOT_VOIDED("book"),
        UNDELIVERABLE_BUT_NOT_RELEASED("book"),
        CANCELLED("book"),
        CANCELLED_BUT_NOT_VOIDED("book"),
        CANCELLED_BUT_NOT_RELEASED("book"),
        /** It is replayed if it is stuck, gets stuck at shipping, and is cancelled there. */
        CANCELLED_AT_SHIPPING("reserve");

        /** An order that is past this call can't end so. */
        final String latest;

        Ending(String latest) {
            this.latest = latest;
        }

        /** What keeps an undo from being made. */
        String[] faults() {
            return Stream.of("void", "release")
                    .filter(undo -> name().contains("NOT_" + undo.toUpperCase(Locale.ROOT)))
                    .map(undo -> "refuse " + undo)
                    .toArray(String[]::new);
        }

        boolean is(String word) {
            return name().startsWith(word);
        }
    }

    static Stream<Arguments> pairs() {
        return Stream.of(State.values())
                .flatMap(state -> Stream.of(Ending.values())
                        .filter(ending -> state.isAtOrBefore(ending.latest))
                        .flatMap(ending ->
                                Stream.of(Layout.values()).map(layout -> Arguments.of(state, ending, layout))));
    }

    @ParameterizedTest
    @MethodSource("pairs")
    void anOrderKeepsWhatTheProvidersDidSinceTheCopy(State state, Ending ending, Layout layout) {
        run(layout, shop -> {
            SeenOrder order = reach(shop, state, ending);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, ending);

            List<String> before = restore(shop, copy);
            shop.idle(PARKING_SECONDS);

            assertReconciled(shop, order, state, ending, before);
        });
    }

    @ParameterizedTest
    @EnumSource
    void anOrderKeepsItsCaptureThoughNobodyAnnouncesTheRestore(State state) {
        run(state.is("IN_DOUBT") ? Layout.TOGETHER : Layout.APART, shop -> {
            SeenOrder order = reach(shop, state, Ending.CAPTURED);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, Ending.CAPTURED);
            List<String> before = shop.executed();

            shop.world.backups.rollBack(copy, shop::heal);
            shop.awaitRecovery();
            shop.idle(PARKING_SECONDS);

            assertReconciled(shop, order, state, Ending.CAPTURED, before);
        });
    }

    @Test
    void aCancellationThatOnlyTheWarehouseHeardOfIsFollowedByNoHold() {
        run(Layout.APART, shop -> {
            SeenOrder order = reach(shop, State.REPLAYING_AT_PAYMENT, Ending.CANCELLED_BUT_NOT_VOIDED);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, State.REPLAYING_AT_PAYMENT, Ending.CANCELLED_BUT_NOT_VOIDED);
            restore(shop, copy);
            shop.idle(PARKING_SECONDS);

            assertThat(shop.executed()).doesNotContain("authorize");
        });
    }

    @Test
    void aCancellationWhoseNotesAreAnswered400WaitsForThemAndThenOutlastsARestore() {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = reach(shop, State.STUCK_AT_PAYMENT, Ending.CANCELLED);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.loseKeysOf("void", "unbook");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            shop.heal();
            shop.idle(PARKING_SECONDS);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.world.providers.loseKeysOf();
            shop.intervene("replay", order);
            shop.idle(70);
            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");

            restore(shop, copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
        });
    }

    /** The first restore carries the order on, so the second finds calls that were made under a restored copy. */
    @ParameterizedTest
    @EnumSource
    void theSameCopyCanBeRestoredTwice(State state) {
        run(Layout.APART, shop -> {
            SeenOrder order = reach(shop, state, Ending.CAPTURED);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, state.is("CAPTURING") ? Ending.NOTHING : Ending.ONE_MORE_STEP);
            restore(shop, copy);
            finish(shop, order);
            List<String> before = restore(shop, copy);
            shop.idle(PARKING_SECONDS);

            assertThat(before).contains("capture");
            assertReconciled(shop, order, state, Ending.CAPTURED, before);
        });
    }

    /** Each node in turn is killed while the look-ups are refused, so the last leaders took over from replicas that stayed up. */
    @ParameterizedTest
    @EnumSource
    void aRecoveryOutlastsAChangeOfLeader(State state) {
        run(Layout.APART, shop -> {
            SeenOrder order = reach(shop, state, Ending.CAPTURED);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, Ending.CAPTURED);
            List<String> before = restore(shop, copy, "refuse lookup");
            for (int node : shop.world.plan.founders()) {
                shop.world.fleet.cluster().kill(node);
                shop.idle(3);
                shop.world.fleet.startIfDead(node);
                shop.awaitNodes();
            }
            shop.heal();
            shop.idle(90);

            assertReconciled(shop, order, state, Ending.CAPTURED, before);
        });
    }

    /** The node that sends one of the requests of a recovery dies before it hears the answer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 7, 9, 11, 13, 15})
    void aLeaderMayDieInARecoveryWithItsRequestUnanswered(int call) {
        for (State state : List.of(State.WAITING_AT_PAYMENT, State.STUCK_AT_STOCK)) {
            run(Layout.APART, shop -> {
                SeenOrder order = reach(shop, state, Ending.CAPTURED);
                Backups.Copy copy = shop.world.backups.take();
                end(shop, order, state, Ending.CAPTURED);
                killAtCall(shop, call);
                List<String> before = restore(shop, copy);
                shop.idle(2 * PARKING_SECONDS);

                assertReconciled(shop, order, state, Ending.CAPTURED, before);
            });
        }
    }

    @ParameterizedTest
    @EnumSource
    void untilItIsRecoveredAnOrderClaimsNothingAndCanBeNeitherCancelledNorReplayed(State state) {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = reach(shop, state, Ending.CAPTURED);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, Ending.CAPTURED);
            List<String> before = restore(shop, copy, "refuse lookup");
            shop.idle(PARKING_SECONDS);

            List<Exchange> answers =
                    List.of(shop.intervene("cancel", order), shop.intervene("replay", order), shop.readOnce(order));
            shop.world.clients.operate("POST", "/v1/cancellations", "{}", _ -> {});
            shop.idle(PARKING_SECONDS);

            assertThat(shop.executed()).as("what the providers did").isEqualTo(before);
            assertThat(answers).extracting(Exchange::getHttpStatus).containsOnly(503);
            shop.heal();
            shop.idle(90);
            int holds = Collections.frequency(before, "authorize");
            assertThat(shop.read(order).getReplays()).isEqualTo(Math.max(order.getReplays(), holds - 1));
            assertReconciled(shop, order, state, Ending.CAPTURED, before);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"STUCK_AT_PAYMENT", "STUCK_AT_STOCK"})
    void aStuckOrderThatAReplayTookPastItsStepSinceTheCopyGoesOn(State state) {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = reach(shop, state, Ending.ONE_MORE_STEP);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, Ending.ONE_MORE_STEP);

            restore(shop, copy);
            shop.idle(2);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getReplays)
                    .containsExactly("confirmed", "", 1);
        });
    }

    /** The step's row knows nothing of what the replay did, and the cancellation must undo that too. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "STUCK_AT_(PAYMENT|STOCK).*")
    void aCancellationUndoesWhatAReplayDidSinceTheCopy(State state) {
        run(Layout.APART, shop -> {
            SeenOrder order = reach(shop, state, Ending.ONE_MORE_STEP);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, Ending.ONE_MORE_STEP);
            restore(shop, copy, "refuse reserve", "refuse book");
            shop.idle(PARKING_SECONDS);
            cancel(shop, order, Ending.CANCELLED);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                    .containsExactly("cancelled", "none");
        });
    }

    /** Besides the cancellation's marks, the providers show only a hold and its void, as after payment's own reversal. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "STUCK_AT_PAYMENT.*")
    void replayingAnOutageDoesNotReviveAnOrderThatWasCancelledSinceTheCopy(State state) {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = reach(shop, state, Ending.ONE_MORE_STEP);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, Ending.ONE_MORE_STEP);
            cancel(shop, order, Ending.CANCELLED);
            restore(shop, copy);
            shop.idle(PARKING_SECONDS);
            shop.post("/v1/replays", "{\"reason\":\"payment_unavailable\"}");
            shop.idle(PARKING_SECONDS);

            assertThat(shop.executed()).doesNotContain("book", "capture");
            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
        });
    }

    /** The usual cancellation: the provider at which the order is stuck is still down, and there is nothing to undo. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "(STUCK|WAITING)_AT_(PAYMENT|STOCK)")
    void oneProviderIsEnoughToRememberACancellation(State state) {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = reach(shop, state, Ending.CANCELLED);
            Backups.Copy copy = shop.world.backups.take();
            awaitStuck(shop, order);
            shop.world.providers.put(state.is("PAYMENT") ? PAYMENT : WAREHOUSE, "faults", "[{'fault':'refuse'}]");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.idle(2);
            assertThat(shop.read(order).getHold())
                    .as("it doesn't wait for the other")
                    .isEqualTo("none");
            restore(shop, copy);
            shop.idle(PARKING_SECONDS);
            shop.post("/v1/replays", "{}");
            shop.idle(PARKING_SECONDS);

            assertThat(shop.executed()).doesNotContain("reserve", "book", "capture");
            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"WAITING_AT_PAYMENT", "STUCK_AT_STOCK", "CAPTURING"})
    void aVersionIsNeverUsedAgainThoughTheSameCopyIsRestoredTwice(State state) {
        run(Layout.TOGETHER, shop -> {
            SeenOrder order = reach(shop, state, Ending.CAPTURED);
            Backups.Copy copy = shop.world.backups.take();
            end(shop, order, state, Ending.CAPTURED);
            for (int restores = 0; restores < 2; restores++) {
                long latest = shop.read(order).getVersion();
                restore(shop, copy, "refuse lookup");
                assertThat(shop.readOnce(order).getOrdersList())
                        .as("what is shown before its recovery")
                        .isEmpty();
                shop.fail("refuse capture");
                shop.awaitRecovery();
                assertThat(shop.read(order).getVersion()).isGreaterThan(latest);
                goOn(shop, order);
                shop.idle(90);
            }
        });
    }

    static void run(Layout layout, Consumer<Shop> script) {
        List<Integer> all = List.of(0, 1, 2);
        Plan plan = Shop.small(RETRY_BUDGET, Duration.ofSeconds(1), 2)
                .with(
                        layout == Layout.APART
                                ? Map.of("intake", all, "payment", all, "stock", all, "shipping", all)
                                : Map.of(),
                        List.of());
        Shop.run(plan, Plant.NONE, shop -> {
            for (Provider provider : Provider.values()) {
                shop.world.providers.put(provider, "settings", "{'key_lifetime_s':0.05}");
            }
            script.accept(shop);
        });
    }

    /** Has a provider turn the order down, if that is its ending. */
    static void doom(Shop shop, Exchange.Builder request, Ending ending) {
        if (ending == Ending.DECLINED) {
            request.getPlaceBuilder().setPaymentToken("tok_decline");
        } else if (ending.is("OUT_OF_STOCK")) {
            shop.world.providers.put(WAREHOUSE, "stock/TEAPOT", "{'units':0}");
        } else if (ending.is("UNDELIVERABLE")) {
            request.getPlaceBuilder().getContentsBuilder().getShipToBuilder().setPostalCode("00000");
        }
    }

    /** Places an order that can have this ending, and holds it up in this state. */
    private static SeenOrder reach(Shop shop, State state, Ending ending) {
        Exchange.Builder request = shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER);
        doom(shop, request, ending);
        if (state == State.STUCK_ON_POISON) {
            shop.deploy(true);
        } else if (state.is("IN_DOUBT")) {
            shop.fail("lose_reply " + state.operation, "refuse lookup", "refuse void");
        } else {
            shop.fail("refuse " + state.operation);
        }
        SeenOrder order = shop.ask(request).getOrders(0);
        if (state.is("STUCK") || state.is("REPLAYING")) {
            awaitStuck(shop, order);
        }
        if (state.is("REPLAYING")) {
            assertThat(shop.intervene("replay", order).getHttpStatus()).isEqualTo(202);
        }
        shop.idle(2);
        SeenOrder copied = shop.read(order);
        assertThat(copied.getStatus())
                .isEqualTo(
                        state.is("STUCK")
                                ? "stuck"
                                : state.is("REPLAYING") ? "replaying" : state.is("WAITING") ? "pending" : "confirmed");
        return copied;
    }

    private static void end(Shop shop, SeenOrder order, State state, Ending ending) {
        if (state == State.STUCK_ON_POISON) {
            shop.deploy(false);
        }
        switch (ending) {
            case NOTHING -> {}
            case ONE_MORE_STEP -> goOn(shop, order, "refuse " + FORWARD.get(FORWARD.indexOf(state.operation) + 1));
            case CANCELLED, CANCELLED_BUT_NOT_VOIDED, CANCELLED_BUT_NOT_RELEASED -> cancel(shop, order, ending);
            case CANCELLED_AT_SHIPPING -> {
                goOn(shop, order, "refuse book");
                cancel(shop, order, ending);
            }
            case CAPTURED -> {
                goOn(shop, order);
                assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            }
            default -> {
                goOn(shop, order, ending.faults());
                assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
            }
        }
    }

    /** Lets the order go as far as these faults allow. */
    private static void goOn(Shop shop, SeenOrder order, String... faults) {
        if (order.getStatus().equals("stuck")) {
            // A replay waits for the void of an authorization in doubt, which the faults may refuse.
            shop.heal();
            shop.idle(PARKING_SECONDS);
        }
        shop.fail(faults);
        shop.idle(PARKING_SECONDS);
        SeenOrder seen = shop.read(order);
        if (seen.getStatus().equals("stuck") && seen.getStep().equals(order.getStep())) {
            assertThat(shop.intervene("replay", order).getHttpStatus()).isEqualTo(202);
            shop.idle(PARKING_SECONDS);
        }
    }

    /**
     * An order whose replay only looked up a call in doubt is still stuck, and one replay must finish it. If that call was its booking, it is
     * confirmed, but the bulk replay leaves it out all the same.
     */
    private static void finish(Shop shop, SeenOrder order) {
        shop.idle(PARKING_SECONDS);
        SeenOrder seen = shop.read(order);
        boolean wasStuckAtShipping =
                order.getStatus().equals("stuck") && order.getStep().equals("shipping");
        if (seen.getStatus().equals("stuck")
                || (wasStuckAtShipping && seen.getReason().equals("restored"))) {
            assertThat(shop.intervene("replay", order).getHttpStatus()).isEqualTo(202);
            shop.idle(PARKING_SECONDS);
        }
    }

    private static void cancel(Shop shop, SeenOrder order, Ending ending) {
        awaitStuck(shop, order);
        assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
        shop.fail(ending.faults());
        shop.idle(PARKING_SECONDS);
    }

    static void awaitStuck(Shop shop, SeenOrder order) {
        shop.await(
                "/v1/customers/" + order.getCustomer() + "/orders/" + order.getId(),
                shown -> shown.get("status").asString().equals("stuck"));
    }

    /**
     * Restores the copy, with only these faults left and the goods back in stock, so that a call which is repeated succeeds.
     * Returns what the providers had done by then.
     */
    static List<String> restore(Shop shop, Backups.Copy copy, String... faults) {
        List<String> before = new ArrayList<>();
        shop.world.backups.restore(copy, () -> {
            shop.fail(faults);
            shop.world.providers.put(WAREHOUSE, "stock/TEAPOT", "{'units':100}");
            before.addAll(shop.executed());
        });
        if (faults.length == 0) {
            shop.awaitRecovery();
        } else {
            shop.awaitNodes();
        }
        return before;
    }

    /** The same for a power cut. */
    static List<String> cutPower(Shop shop, String... faults) {
        List<String> before = new ArrayList<>();
        shop.cutPower(() -> {
            shop.fail(faults);
            before.addAll(shop.executed());
        });
        return before;
    }

    private static void killAtCall(Shop shop, int call) {
        shop.world.cues.onNext(Cues.Moment.CALLED_IN_A_RECOVERY, node -> {
            if (call > 1) {
                killAtCall(shop, call - 1);
                return;
            }
            // By then the request has left, and its answer is not back.
            shop.world
                    .simulation
                    .loop()
                    .schedule(
                            Duration.ofNanos(200_002),
                            () -> shop.world.fleet.cluster().kill(node));
            shop.world.simulation.loop().schedule(Duration.ofSeconds(3), () -> shop.world.fleet.startIfDead(node));
        });
    }

    /** The judge then checks that nothing was done twice or left over, after a replay of what is still stuck. */
    private static void assertReconciled(Shop shop, SeenOrder order, State state, Ending ending, List<String> before) {
        if (state.is("STUCK") && ending == Ending.ONE_MORE_STEP) {
            finish(shop, order);
        }
        List<String> executed = shop.executed();
        List<String> since = executed.subList(before.size(), executed.size());
        assertThat(since)
                .as("what was done after the restore, following %s", before)
                .noneMatch(operation -> before.contains(operation) && FORWARD.contains(operation));
        SeenOrder seen = shop.read(order);
        if (ending == Ending.DECLINED || ending.is("OUT_OF_STOCK") || ending.is("UNDELIVERABLE")) {
            assertThat(since).as("what was done for a rejected order").doesNotContainAnyElementsOf(FORWARD);
            assertThat(seen)
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold, SeenOrder::getCharge)
                    .containsExactly("rejected", "none", "uncharged");
        } else if (ending.is("CANCELLED")) {
            assertThat(since).as("what was done for a cancelled order").doesNotContainAnyElementsOf(FORWARD);
            assertThat(seen)
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold, SeenOrder::getCharge)
                    .containsExactly("cancelled", "none", "uncharged");
        } else if (state.is("STUCK") && ending == Ending.NOTHING) {
            assertThat(since).as("what was done for a stuck order").doesNotContainAnyElementsOf(FORWARD);
            assertThat(seen)
                    .extracting(SeenOrder::getStatus, SeenOrder::getCharge)
                    .containsExactly("stuck", "uncharged");
        } else {
            assertThat(seen)
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold, SeenOrder::getCharge)
                    .containsExactly("confirmed", "held", "charged");
            assertThat(seen.getMayLackReplays()).isTrue();
        }
    }
}
