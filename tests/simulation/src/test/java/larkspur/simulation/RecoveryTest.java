package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.spi.v1.RecoveryReport;
import larkspur.spi.v1.RecoveryReport.Phase;
import larkspur.testkit.SimulatedCluster;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code recover} brings back that no backup holds, and when a shard needs it. */
class RecoveryTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);
    private static final List<Integer> OTHERS = List.of(0, 1, 2);
    private static final List<Integer> ALONE = List.of(3, 4, 5);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keysThatWereUsedAfterTheCopyReturnTheirOrdersAndAreNotChargedAgain(boolean announced) {
        Plan plan = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 31).with(new Plan.Regions(2, 3));
        Shop.run(plan, Plant.NONE, shop -> {
            List.of(PAYMENT, WAREHOUSE)
                    .forEach(provider -> shop.world.providers.put(provider, "settings", "{'page_size':4}"));
            Backups.Copy copy = shop.world.backups.take();
            List<Exchange> placed = shop.place(30);
            shop.awaitRest();

            if (announced) {
                shop.world.backups.restore(copy);
            } else {
                shop.world.backups.rollBack(copy, () -> {});
            }
            shop.awaitRecovery();

            assertThat(placed)
                    .allSatisfy(first -> assertThat(shop.repeat(first).getOrders(0))
                            .extracting(SeenOrder::getId, SeenOrder::getTotal, SeenOrder::getCharge)
                            .containsExactly(
                                    first.getOrders(0).getId(),
                                    first.getOrders(0).getTotal(),
                                    "charged"));
            shop.awaitRest();
            assertThat(shop.executed()).filteredOn("capture"::equals).hasSize(30);
        });
    }

    @ParameterizedTest
    @CsvSource({"reserve, cancelled, none", "book, cancelled, none", "capture, confirmed, held"})
    void aLostOrderIsCancelledUnlessItWasBooked(String waitingAt, String status, String hold) {
        run(shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder order = shop.placeHeldUpBy("refuse " + waitingAt);

            shop.restore(copy);
            shop.awaitRest();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                    .containsExactly(status, hold);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aLostOrderThatOnlyItsNoteNamesComesBackWithItsTotal(Provider noting) {
        run(shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder order = stuckAtPayment(shop);
            shop.takeDown(noting == PAYMENT ? WAREHOUSE : PAYMENT);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);

            shop.restore(copy);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getTotal)
                    .containsExactly("cancelled", order.getTotal());
        });
    }

    @Test
    void anOrderThatIsStuckInRenewingALiveHoldStillBlamesPayment() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':1800}");
            SeenOrder order = shop.placeHeldUpBy("refuse reserve");
            awaitStuck(shop, order);
            shop.fail("refuse void");
            shop.intervene("replay", order);
            awaitStuck(shop, order);

            RestoreTest.restore(shop, shop.world.backups.take(), "refuse void");
            shop.awaitRecovery();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason)
                    .containsExactly("stuck", "payment_unavailable");
            shop.heal();
        });
    }

    @Test
    void anOrderThatWasFailingInTheCopySaysThatRecoveryHasParkedIt() {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(10), 3), Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            shop.world.recoveries.leaveParked();

            shop.world.backups.restore(shop.world.backups.take(), () -> shop.fail("hang authorize"));
            shop.world.simulation.runUntil(
                    () -> shop.world.story.counts().containsKey("shards recovered"), Duration.ofMinutes(1));

            assertThat(shop.read(order).getReason()).isEqualTo("restored");
            shop.heal();
        });
    }

    /** An old copy that has passed for the cluster accepts the key again while no provider can tell it better. */
    @Test
    void anOrderThatRepeatsALostOnesKeyBeforeTheShardClosesIsCancelled() {
        runWithoutWitnesses(shop -> {
            Backups.Copy copy = shop.world.backups.take();
            Exchange first = shop.place(1).getFirst();
            shop.awaitRest();
            shop.world.backups.rollBackUnheard(copy, () -> shop.takeDown(PAYMENT, WAREHOUSE));
            shop.awaitNodes();
            SeenOrder second = shop.repeat(first).getOrders(0);

            shop.heal();
            shop.awaitRecovery();
            shop.awaitRest();

            assertThat(shop.read(second).getStatus()).isEqualTo("cancelled");
            assertThat(shop.repeat(first).getOrders(0).getId())
                    .isEqualTo(first.getOrders(0).getId());
            assertThat(shop.executed()).containsOnlyOnce("authorize", "capture");
        });
    }

    @Test
    void aKeysSecondOrderThatNobodyWasToldOfComesBackCancelledAfterAnotherRestore() {
        runWithoutWitnesses(shop -> {
            Backups.Copy copy = shop.world.backups.take();
            Exchange first = shop.place(1).getFirst();
            shop.awaitRest();
            shop.world.backups.rollBackUnheard(copy, () -> shop.takeDown(PAYMENT, WAREHOUSE));
            shop.awaitNodes();
            Exchange second = shop.repeat(first);
            shop.world.clients.history().replaceAll(sent -> sent.equals(second) ? Recollection.unanswered(sent) : sent);
            shop.heal();
            shop.awaitRecovery();
            shop.awaitRest();

            shop.restore(copy);
            shop.awaitRest();

            assertThat(shop.read(second.getOrders(0)).getStatus()).isEqualTo("cancelled");
            assertThat(shop.repeat(first).getOrders(0).getId())
                    .isEqualTo(first.getOrders(0).getId());
            assertThat(shop.executed()).containsOnlyOnce("authorize", "capture");
        });
    }

    /** The shard opens although payment gives no usable answer about the order that was charged. */
    @Test
    void aKeyThatTwoOrdersHaveReturnsNeitherUntilBothAreDecided() {
        runWithoutWitnesses(shop -> {
            Backups.Copy copy = shop.world.backups.take();
            Exchange first = shop.place(1).getFirst();
            shop.awaitRest();
            shop.world.backups.rollBackUnheard(copy, () -> shop.takeDown(PAYMENT, WAREHOUSE));
            shop.awaitNodes();
            SeenOrder second = shop.repeat(first).getOrders(0);
            shop.heal();
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'garbage','operation':'lookup','match':'tok_'}]");
            shop.awaitRecovery();
            assertThat(shop.read(second).getStatus()).isEqualTo("cancelled");

            Exchange again = shop.world.insist(
                    "a shopper",
                    then -> shop.world.clients.shop(
                            Exchange.newBuilder()
                                    .setCustomer(first.getCustomer())
                                    .setPlace(first.getPlace()),
                            answer -> then.accept(answer.getHttpStatus() == 0 ? null : answer)));

            assertThat(again.getProblem()).isEqualTo("unavailable");
            shop.heal();
            shop.idle(10);
            assertThat(shop.repeat(first).getOrders(0).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void aCancellationThatReachedNoProviderIsNotAnswered() {
        run(shop -> {
            SeenOrder order = stuckAtPayment(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.takeDown(PAYMENT, WAREHOUSE);

            assertThat(shop.intervene("cancel", order).getProblem()).isEqualTo("unavailable");
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aConfirmedOrderNeverReadsAsItDidInTheCopy(boolean stuckInCopy) {
        run(shop -> {
            SeenOrder order = stuckAtPayment(shop);
            shop.intervene("replay", order, "first");
            if (stuckInCopy) {
                awaitStuck(shop, order);
            }
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.intervene("replay", order);
            shop.awaitRest();

            RestoreTest.restore(shop, copy, "refuse lookup");

            assertThat(List.of(shop.readOnce(order), shop.intervene("replay", order, "first")))
                    .extracting(Exchange::getHttpStatus)
                    .containsOnly(503);
            shop.heal();
            shop.awaitRecovery();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void anOrderThatWasStuckOnABookingInDoubtIsConfirmedAgain() {
        run(shop -> {
            SeenOrder order = shop.placeHeldUpBy("lose_reply book", "refuse lookup");
            awaitStuck(shop, order);
            assertConfirmedAgain(shop, order);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void anOrderWithABookingInDoubtIsConfirmedAgainThoughItsHoldHasEnded(int secondsBeforeTheCopy) {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            SeenOrder order = shop.placeHeldUpBy("lose_reply book", "refuse lookup");
            shop.idle(secondsBeforeTheCopy);
            assertConfirmedAgain(shop, order);
        });
    }

    @Test
    void anOrderThatWasStuckOnTheUnreadNewsOfItsBookingIsConfirmedAgain() {
        run(shop -> {
            SeenOrder order = ForgottenEndingTest.stuckOnUnreadBooking(shop);
            assertConfirmedAgain(shop, order);
            // It was stuck in the copy, so the bulk replay leaves it out.
            CheckoutTest.requireThatAReplayPays(shop, order);
        });
    }

    @Test
    void anOrderThatWasDeclinedInAReplayCannotBeCancelledWhilePaymentIsDown() {
        run(shop -> {
            SeenOrder order = stuckAtPayment(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.declineEveryCard(true);
            shop.fail("refuse unbook");
            shop.intervene("replay", order);
            shop.idle(20);
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");

            shop.world.backups.restore(copy, () -> shop.takeDown(PAYMENT));
            shop.awaitNodes();
            shop.idle(10);

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            shop.heal();
            shop.awaitRecovery();
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
        });
    }

    static IntStream moments() {
        return IntStream.range(0, 12);
    }

    /** The leader is cut off at each moment of a cancellation. Its write is dropped, here with its disk, and comes back with the copy. */
    @ParameterizedTest
    @MethodSource("moments")
    void aWriteThatOnlyOneDiskOfTheCopyHasDoesNotChangeAnEnding(int moment) {
        run(shop -> {
            SeenOrder order = stuckAtPayment(shop);
            int leader = leader(shop);
            Backups.Copy before = shop.world.backups.take();
            shop.world.clients.intervene("cancel", order);
            shop.world.simulation.runFor(Duration.ofNanos(200_000L * moment));
            shop.world.simulation.network().isolate(leader);
            shop.world.simulation.runFor(Duration.ofMillis(100));
            Backups.Copy copy = shop.world.backups.take();
            SMALL.founders().forEach(shop.world.fleet.cluster()::kill);
            shop.world.fleet.cluster().disk(leader).restore(before.disks().get(leader));
            shop.world.simulation.network().heal();
            SMALL.founders().forEach(shop.world.fleet::startIfDead);
            shop.awaitNodes();
            shop.heal();
            shop.idle(10);
            shop.intervene("replay", order);
            shop.idle(10);
            String told = shop.read(order).getStatus();

            shop.restore(copy);
            shop.idle(10);

            assertThat(shop.read(order).getStatus()).isEqualTo(told).isIn("confirmed", "cancelled");
        });
    }

    /** The leader is cut off as it hears of the decline. The next one rejects the order later, and the copy revives the first rejection. */
    @Test
    void anEndingThatOnlyOneDiskOfTheCopyHasGetsAVersionOfItsOwn() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'latency_ms':{'authorize':{'p50':300,'p99':300}}}");
            shop.world.providers.declineEveryCard(true);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.world.simulation.runFor(Duration.ofMillis(200));
            shop.world.simulation.network().isolate(leader(shop));
            shop.world.simulation.runFor(Duration.ofMillis(200));
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(10);
            shop.world.simulation.network().heal();
            shop.awaitNodes();
            SeenOrder told = shop.read(order);

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo(told.getStatus()).isEqualTo("rejected");
            assertThat(shop.read(order).getVersion()).isGreaterThan(told.getVersion());
        });
    }

    /** The others' leaders change too, and so know only what they have stored. */
    @ParameterizedTest
    @ValueSource(strings = {"intake", "payment", "stock", "shipping"})
    void aServiceThatIsRestoredAloneClosesItsShardUntilAllNodesAreRestored(String service) {
        Shop.run(apart(service), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            List<Exchange> placed = shop.place(3);
            shop.awaitRest();
            for (int node : OTHERS) {
                shop.world.fleet.cluster().kill(node);
                shop.world.fleet.startIfDead(node);
                shop.awaitNodes();
            }

            shop.world.backups.rollBackAlone(copy, service);
            shop.awaitNodes();

            Exchange answer = shop.world.insist(
                    "a shopper",
                    then -> shop.world.clients.shop(
                            shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER),
                            each -> then.accept(each.getHttpStatus() == 0 ? null : each)));
            assertThat(answer.getHttpStatus()).isEqualTo(503);
            assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);
            shop.world.recoveries.attend();
            shop.restore(copy);
            List<Exchange> later = shop.place(1);
            shop.awaitRest();
            assertThat(shop.read(placed)).extracting(SeenOrder::getCharge).containsOnly("charged");
            assertThat(shop.read(later)).extracting(SeenOrder::getCharge).containsOnly("charged");
        });
    }

    @Test
    void anOrderThatIsAcceptedWhileOneServiceIsRolledBackOutlastsTheRemedy() {
        int status = Shop.outcome(apart("payment"), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            shop.place(1);
            shop.awaitRest();
            ALONE.forEach(shop.world.fleet.cluster()::kill);
            SeenOrder accepted = shop.place(1).getFirst().getOrders(0);
            shop.world.backups.rollBackAlone(copy, "payment");
            shop.awaitNodes();
            assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);

            shop.world.recoveries.attend();
            shop.idle(30);
            if (shop.world.recoveries.reports().getLast().getPhase() == RecoveryReport.Phase.NEEDS_WHOLE_RESTORE) {
                shop.restore(copy);
            }
            return shop.readOnce(accepted).getHttpStatus();
        });

        assertThat(status).isIn(200, 404);
        assertThat(status).isEqualTo(200);
    }

    @Test
    void openOrdersFinishOnceAllNodesAreRestoredAfterOneServiceWas() {
        Shop.run(apart("payment"), Plant.NONE, shop -> {
            Backups.Copy old = shop.world.backups.take();
            SeenOrder open = shop.placeHeldUpBy("refuse authorize");
            Backups.Copy newer = shop.world.backups.take();
            shop.world.backups.rollBackAlone(old, "payment");
            shop.awaitNodes();
            assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);

            shop.world.recoveries.attend();
            shop.restore(newer);
            shop.awaitRest();

            assertThat(shop.read(open).getCharge()).isEqualTo("charged");
        });
    }

    @ParameterizedTest
    @EnumSource
    void anAdapterThatHasLostItsFencesGetsNoCallUntilTheShardIsRecovered(Provider provider) {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            shop.world.providers.loseFences(provider, 0);
            List<Exchange> placed = shop.place(1);
            shop.idle(20);
            assertThat(shop.executed()).isEqualTo(provider == PAYMENT ? List.of() : List.of("authorize"));

            shop.world.fleet.closures().giveCause();
            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();
            shop.awaitRest();

            assertThat(shop.read(placed)).extracting(SeenOrder::getCharge).containsExactly("charged");
        });
    }

    @ParameterizedTest
    @CsvSource({"PAYMENT, PAYMENT", "WAREHOUSE, WAREHOUSE", "PAYMENT, WAREHOUSE"})
    void theOrdersOfAForgottenSplitComeBackThoughProvidersHaveLostTheirFences(Provider one, Provider other) {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 25), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            shop.splitTo(2);
            List<Exchange> placed = shop.place(20);
            shop.awaitRest();

            shop.world.backups.restore(
                    copy, () -> List.of(one, other).forEach(provider -> shop.world.providers.loseFences(provider, 0)));
            shop.awaitRecovery();

            placed.forEach(shop::repeat);
            shop.awaitRest();
            assertThat(shop.executed()).filteredOn("capture"::equals).hasSameSizeAs(placed);
        });
    }

    /** The second look at the providers then covers the other shard's region too. */
    @Test
    void aRegionMayLoseItsFencesWhileRecoveryWatchesForAnotherCopy() {
        Plan plan = Plan.scripted(
                        List.of("", "", ""),
                        2,
                        1000,
                        Duration.ofMinutes(15),
                        Duration.ofSeconds(1),
                        SimulatedCluster.SMALL,
                        9)
                .with(new Plan.Regions(2, 1));
        Shop.run(plan, Plant.NONE, shop -> {
            List<Exchange> placed = shop.place(8);
            shop.awaitRest();
            shop.world.backups.restore(shop.world.backups.take());
            shop.world.simulation.runUntil(
                    () -> shop.world.recoveries.reports().stream()
                            .anyMatch(report -> report.getPhase() == Phase.CHECKING),
                    Duration.ofMinutes(1));
            shop.idle(1);

            shop.world.providers.loseFences(PAYMENT, 0);
            shop.awaitRecovery();

            assertThat(shop.read(placed)).extracting(SeenOrder::getCharge).containsOnly("charged");
        });
    }

    @Test
    void aLostOrderWhoseKeyNoListGivesStopsTheRecoveryUntilOneDoes() {
        AtomicBoolean hiding = new AtomicBoolean(true);
        Plant plant = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                HttpClient faulty = RecoveryBugs.NO_DIGEST_OF_THE_KEY.providerClient(client, loop);
                return (request, timeout, then) -> (hiding.get() ? faulty : client).send(request, timeout, then);
            }
        };
        Shop.run(SMALL, plant, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            Exchange placed = shop.place(1).getFirst();
            shop.awaitRest();

            shop.world.backups.restore(copy);
            shop.idle(30);

            assertThat(shop.world.recoveries.reports().getLast().getPhase())
                    .isEqualTo(RecoveryReport.Phase.NEEDS_FORGET_LOST_ORDERS);
            hiding.set(false);
            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();
            assertThat(shop.repeat(placed).getOrders(0).getId())
                    .isEqualTo(placed.getOrders(0).getId());
        });
    }

    @Test
    void aRecoveryThatIsAskedForAgainKeepsNoOptionOfTheEarlierRequest() {
        run(shop -> {
            SeenOrder order = stuckAtPayment(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.intervene("replay", order);
            shop.awaitRest();
            List.of(PAYMENT, WAREHOUSE).forEach(shop.world.providers::deleteOldCalls);
            shop.world.recoveries.stayAway();
            shop.world.backups.restore(copy, () -> shop.takeDown(PAYMENT));
            shop.awaitNodes();

            shop.post("/v1/recovery", "{\"forget_lost_orders\":true}");
            shop.post("/v1/recovery", "{}");
            shop.heal();
            shop.idle(20);

            assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);
            shop.world.recoveries.forgetLostOrders();
            shop.world.recoveries.attend();
            shop.awaitRecovery();
        });
    }

    @Test
    void aProviderThatHasDeletedCallsStopsTheRecoveryUntilLostOrdersMayBeForgotten() {
        run(shop -> {
            SeenOrder order = stuckAtPayment(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.intervene("replay", order);
            shop.awaitRest();
            List.of(PAYMENT, WAREHOUSE).forEach(shop.world.providers::deleteOldCalls);

            shop.world.backups.restore(copy);
            shop.idle(30);
            assertThat(shop.world.recoveries.reports().getLast().getPhase())
                    .isEqualTo(RecoveryReport.Phase.NEEDS_FORGET_LOST_ORDERS);
            shop.world.recoveries.forgetLostOrders();
            shop.awaitRecovery();

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void anOrderKeepsItsPaymentTokenThoughPaymentsRulesThrowDuringTheRecovery() {
        Shop.run(Shop.small(Duration.ofMinutes(5), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            Backups.Copy copy = shop.world.backups.take();
            shop.world.fleet.poison().set("payment", 1);
            shop.restore(copy);
            shop.idle(10);
            shop.world.fleet.poison().set("payment", 0);
            shop.idle(20);

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
        });
    }

    @Test
    void aSettledOrdersVersionRisesThoughAnOlderCopyWasRecoveredFirst() {
        run(shop -> {
            Backups.Copy older = shop.world.backups.take();
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.awaitRest();
            Backups.Copy later = shop.world.backups.take();
            shop.restore(older);
            long shown = shop.read(order).getVersion();

            shop.restore(later);

            assertThat(shop.read(order).getVersion()).isGreaterThan(shown);
        });
    }

    @Test
    void recoveringAClusterThatIsOpenChangesNothing() {
        run(shop -> {
            SeenOrder stuck = shop.read(stuckAtPayment(shop));
            shop.heal();

            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();

            assertThat(shop.read(stuck)).isEqualTo(stuck);
        });
    }

    /** The shard takes its own renewal for that of another copy, until the lease has run out again. */
    @Test
    void aRenewalThatArrivesAfterAPowerCutIsNoReasonToRecover() {
        List<Runnable> repeats = new ArrayList<>();
        Plant late = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> {
                    if (request.path().equals(HeardLeases.PATH) && new String(request.body(), UTF_8).contains("/s0/")) {
                        lastRenewal = request;
                    }
                    repeats.add(() -> client.send(lastRenewal, timeout, _ -> {}));
                    client.send(request, timeout, then);
                };
            }

            private HttpRequest lastRenewal;
        };
        Shop.run(SMALL, late, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.awaitRest();
            shop.world.fleet.inService().forEach(shop.world.fleet.cluster()::losePower);
            repeats.clear();
            shop.world.fleet.inService().forEach(shop.world.fleet::startIfDead);
            shop.world.simulation.runFor(Duration.ofMillis(3500));
            repeats.forEach(Runnable::run);
            shop.idle(1);

            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();

            assertThat(shop.world.story.counts()).doesNotContainKey("shards recovered");
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    static int leader(Shop shop) {
        return SMALL.founders().stream()
                .filter(node -> shop.world.fleet.leaders().leads(node, SMALL.groupOf("intake", 0)))
                .findFirst()
                .orElseThrow();
    }

    static Plan apart(String service) {
        Map<String, List<Integer>> nodes = Plan.SERVICES.stream()
                .collect(Collectors.toMap(each -> each, each -> each.equals(service) ? ALONE : OTHERS));
        return Plan.scripted(
                        Collections.nCopies(6, ""),
                        1,
                        1000,
                        Duration.ofSeconds(5),
                        Duration.ofSeconds(1),
                        SimulatedCluster.SMALL,
                        9)
                .with(nodes, List.of());
    }

    /** No capture gets through before the restore. */
    private static void assertConfirmedAgain(Shop shop, SeenOrder order) {
        Backups.Copy copy = shop.world.backups.take();
        shop.fail("refuse capture");
        shop.intervene("replay", order);
        shop.idle(20);
        assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");

        shop.restore(copy);

        assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");
    }

    private static SeenOrder stuckAtPayment(Shop shop) {
        SeenOrder order = shop.placeHeldUpBy("refuse authorize");
        awaitStuck(shop, order);
        return order;
    }

    private static void runWithoutWitnesses(Consumer<Shop> script) {
        Shop.run(SMALL, new AbsentWitnesses(), script);
    }

    private static void run(Consumer<Shop> script) {
        Shop.run(SMALL, Plant.NONE, script);
    }
}
