package larkspur.simulation;

import static larkspur.simulation.CheckoutTest.checkOut;
import static larkspur.simulation.Checkouts.givingCard;
import static larkspur.simulation.Checkouts.waking;
import static larkspur.simulation.WaitsTest.listed;
import static larkspur.simulation.WaitsTest.place;
import static larkspur.simulation.WaitsTest.state;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.api.Topology;
import larkspur.backup.Restore;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.v1.Release;
import larkspur.simulators.Provider;
import larkspur.testkit.KnownFailure;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Orders with waits that meet an outage. */
class HeldUpWaitsTest {
    private static final int BUDGET_SECONDS = 10;
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(BUDGET_SECONDS), Duration.ofSeconds(1), 3);
    private static final Duration LONG = Duration.ofDays(30);

    @ParameterizedTest
    @CsvSource({
        "payment, PAYMENT, payment_unavailable",
        "stock, WAREHOUSE, warehouse_unavailable",
        "shipping, WAREHOUSE, warehouse_unavailable"
    })
    void anOrderThatTimesOutIntoAnOutageSaysWhyAndIsStuckAfterItsBudget(String before, Provider down, String reason) {
        run(shop -> {
            SeenOrder order = place(shop, before, Duration.ofSeconds(3), "pass");
            shop.takeDown(down);
            shop.idle(5);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason, WaitsTest::state)
                    .containsExactly("pending", reason, "passed");

            shop.idle(BUDGET_SECONDS + 5);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getCharge)
                    .containsExactly("stuck", reason, "uncharged");

            shop.heal();
            CheckoutTest.requireThatAReplayPays(shop, order);
        });
    }

    @Test
    void aRenewalThatMeetsAnOutageIsStuckAfterItsBudgetAndStaysSoThroughARestore() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':66}");
            SeenOrder order = place(shop, "confirm", LONG, "cancel");
            Backups.Copy copy = shop.world.backups.take();
            shop.takeDown(PAYMENT);
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0}");
            shop.idle(64);
            assertThat(shop.read(order).getReason()).isEqualTo("payment_unavailable");
            shop.idle(BUDGET_SECONDS + 5);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            assertThat(listed(shop, "gate")).containsExactly(order.getId());

            shop.world.recoveries.leaveParked();
            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.intervene("cancel", order);
        });
    }

    /** Most of their voids get no turn, since voids are down for everyone. */
    @Test
    void renewalsThatWaitForTheirVoidsAreStuckAtTheEndOfTheirBudget() {
        Shop.run(Shop.small(Duration.ofSeconds(40), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':66}");
            List<SeenOrder> orders = Stream.generate(
                            () -> shop.ask(WaitsTest.waiting(shop, "customer-1", "stock", LONG, "cancel"))
                                    .getOrders(0))
                    .limit(30)
                    .toList();
            shop.idle(1);
            shop.takeDown(PAYMENT);
            shop.idle(60 + 40 + 6);

            assertThat(orders.stream().map(shop::read))
                    .extracting(SeenOrder::getStatus)
                    .containsOnly("stuck");
            shop.heal();
            orders.forEach(order -> shop.intervene("cancel", order));
        });
    }

    /** So few voids fail that they are retried slowly, and are not yet taken to be down for everyone. */
    @ParameterizedTest
    @ValueSource(ints = {3, 13})
    void soAreReplaysWhoseOwnVoidsHaveFailed(int count) {
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(3), 20), Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':8}");
            shop.takeDown(WAREHOUSE);
            List<SeenOrder> orders = shop.place(count).stream()
                    .map(placing -> placing.getOrders(0))
                    .toList();
            shop.idle(25);
            shop.heal();
            shop.idle(15);
            shop.takeDown(PAYMENT);
            for (SeenOrder order : orders) {
                shop.intervene("replay", order);
                shop.world.simulation.runFor(Duration.ofMillis(300));
            }
            shop.idle(20 + 3);

            assertThat(orders.stream().map(shop::read))
                    .extracting(SeenOrder::getStatus)
                    .containsOnly("stuck");
            shop.heal();
            orders.forEach(order -> shop.intervene("cancel", order));
        });
    }

    @ParameterizedTest
    @CsvSource({"payment, PAYMENT", "stock, WAREHOUSE", "shipping, WAREHOUSE", "confirm, PAYMENT"})
    void aPassThatTheOtherProviderHasNotedOutlastsARestore(String before, Provider down) {
        run(shop -> {
            SeenOrder order = place(shop, before, LONG, "cancel");
            Backups.Copy copy = shop.world.backups.take();
            shop.takeDown(down);
            assertThat(shop.askOnce(Clients.passing(order, "gate")).getHttpStatus())
                    .isEqualTo(202);

            shop.restore(copy);

            assertThat(state(shop.read(order))).isEqualTo("passed");
            shop.awaitRest();
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"pass", "cancel"})
    void anOrderWhoseNoteNoProviderTakesSaysWhyAndStaysListed(String then) {
        Shop.run(Shop.small(Duration.ofMinutes(5), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            SeenOrder order = place(shop, "payment", Duration.ofSeconds(3), then);
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.idle(5);
            assertThat(shop.read(order).getReason()).isEqualTo("payment_unavailable");

            for (int look = 0; look < 3; look++) {
                shop.idle(25);
                assertThat(listed(shop, "gate")).containsExactly(order.getId());
            }
            assertThat(shop.read(order).getAttempt()).isBetween(6, 9);
            shop.heal();
            shop.idle(70);
            assertThat(shop.read(order).getStatus()).isEqualTo(then.equals("pass") ? "confirmed" : "cancelled");
        });
    }

    @ParameterizedTest
    @CsvSource({"payment, pass", "stock, cancel", "confirm, pass"})
    void anOrderWhoseNoteNoProviderTakesIsStuckAfterItsBudget(String before, String then) {
        run(shop -> {
            SeenOrder order = place(shop, before, Duration.ofSeconds(3), then);
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.idle(BUDGET_SECONDS);
            assertThat(shop.read(order).getStatus()).isEqualTo("pending");
            shop.idle(6);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getCharge)
                    .containsExactly("stuck", "uncharged");

            shop.heal();
            shop.idle(70);

            assertThat(shop.read(order).getStatus()).isEqualTo(then.equals("pass") ? "stuck" : "cancelled");
            if (then.equals("pass")) {
                CheckoutTest.requireThatAReplayPays(shop, order);
            }
        });
    }

    /** No provider hears of the timeout or the renewal, so only the copy's timer tells the recovery. */
    @ParameterizedTest
    @ValueSource(ints = {60, 3600})
    void suchAnOrderStaysStuckThroughARestoreThatLeavesOtherWaitsAlone(int timeoutSeconds) {
        run(shop -> {
            SeenOrder other = place(shop, "stock", Duration.ofHours(1), "cancel");
            shop.world.providers.put(
                    PAYMENT, "settings", "{'hold_lifetime_s':" + (timeoutSeconds == 60 ? 0 : 66) + "}");
            SeenOrder order = place(shop, "stock", Duration.ofSeconds(timeoutSeconds), "pass");
            Backups.Copy copy = shop.world.backups.take();
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.idle(60 + 2 * BUDGET_SECONDS);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.world.recoveries.leaveParked();

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            assertThat(shop.read(other).getStatus()).isEqualTo("pending");
            shop.intervene("cancel", order);
            shop.intervene("cancel", other);
        });
    }

    @Test
    void itAlsoStaysStuckThroughARestoreToBeforeTheRaise() {
        Plant atVersion6 = new Plant() {
            @Override
            public Release firstRelease() {
                return Upgrade.LAST;
            }
        };
        Shop.run(PLAN, atVersion6, shop -> {
            assertThat(AbilitiesTest.upgradeAndRaise(shop)).isEqualTo(new Topology.Done());
            SeenOrder order = place(shop, "stock", Duration.ofSeconds(60), "pass");
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            shop.idle(3);
            assertThat(AbilitiesTest.change(shop, "cluster_version", "7")).isEqualTo(new Topology.Done());
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.idle(60 + 2 * BUDGET_SECONDS);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.world.recoveries.leaveParked();

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.intervene("cancel", order);
        });
    }

    @Test
    void itAlsoStaysStuckIfTheBudgetIsRaisedBeforeTheRestore() throws IOException {
        Shop shop = new Shop(new World(1, PLAN, Plant.NONE));
        shop.awaitNodes();
        BackupTest.turnOn(shop, Duration.ofDays(7), false);
        SeenOrder order = place(shop, "stock", Duration.ofSeconds(60), "pass");
        shop.idle(5);
        Restore.Choice beforeTheOutage = BackupTest.before(shop, Restore.DamageHandler.REFUSE);
        shop.idle(5);
        shop.fail("refuse void", "refuse unbook");
        shop.idle(60 + 2 * BUDGET_SECONDS);
        assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
        assertThat(AbilitiesTest.change(shop, "retry_budget", "15m")).isEqualTo(new Topology.Done());
        shop.idle(5);
        shop.world.recoveries.leaveParked();

        shop.restore(shop.world.backups.fromStore(beforeTheOutage));

        assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderWhosePassOrCancellationReachesNoProviderIsStuckOnceItsWaitIsUp(boolean cancels) {
        run(shop -> {
            SeenOrder order = place(shop, "stock", Duration.ofSeconds(60), "pass");
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            shop.takeDown(PAYMENT, WAREHOUSE);
            Exchange answer = cancels ? shop.intervene("cancel", order) : shop.askOnce(Clients.passing(order, "gate"));
            assertThat(answer.getHttpStatus()).isEqualTo(503);
            shop.idle(70);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.world.recoveries.leaveParked();

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.intervene("cancel", order);
        });
    }

    /** The copy has only the later wait in its timer, since the other one's pass was under way. */
    @Test
    void anOrderWithTwoSuchPassesIsNotStuckWhileOneOfItsWaitsHasTimeLeft() {
        run(shop -> {
            Exchange.Builder placing = WaitsTest.waiting(shop, "customer-1", "stock", LONG, "cancel");
            Contents.Builder contents = placing.getPlaceBuilder().getContentsBuilder();
            contents.addWaits(contents.getWaits(0).toBuilder().setName("short").setTimeoutMillis(30_000));
            SeenOrder order = shop.ask(placing).getOrders(0);
            shop.idle(1);
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.askOnce(Clients.passing(order, "short"));
            shop.askOnce(Clients.passing(order, "gate"));
            shop.idle(60);

            assertThat(shop.read(order).getStatus()).isEqualTo("pending");
            shop.heal();
            shop.idle(70);
        });
    }

    @Test
    @ExpectedToFail(value = "Nothing tells the recovery of the pass", withExceptions = KnownFailure.class)
    void theAttemptsOfAPassThatARestoreHasLostDoNotFall() {
        Shop shop = new Shop(new World(1, PLAN, Plant.NONE));
        shop.awaitNodes();
        SeenOrder order = place(shop, "stock", LONG, "cancel");
        Backups.Copy copy = shop.world.backups.take();
        shop.takeDown(PAYMENT, WAREHOUSE);
        shop.askOnce(Clients.passing(order, "gate"));
        shop.idle(BUDGET_SECONDS);
        int before = shop.read(order).getAttempt();

        shop.restore(copy);

        int after = shop.read(order).getAttempt();
        KnownFailure.of(() -> assertThat(after == 0 || after >= before).isTrue());
    }

    /** A lost replay may have confirmed it without a call, so recovery must. The bulk replay follows each restore. */
    @ParameterizedTest
    @CsvSource({"replay, charged", "dismiss, failed"})
    void anOrderThatWasLeftStuckBeforeItsConfirmationIsNotChargedByTheReplayAfterARestore(String verb, String charge) {
        run(shop -> {
            SeenOrder order = place(shop, "confirm", Duration.ofSeconds(3), "pass");
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.idle(3 * BUDGET_SECONDS);
            shop.heal();
            shop.idle(70);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, WaitsTest::state)
                    .containsExactly("stuck", "passed");

            Backups.Copy stuck = shop.world.backups.take();
            shop.restore(stuck);
            shop.idle(10);
            assertThat(shop.executed()).doesNotContain("capture");
            // The second recovery's fence makes the third doubt every order.
            Backups.Copy confirmed = shop.world.backups.take();
            shop.restore(stuck);
            shop.restore(confirmed);
            shop.idle(10);

            assertThat(shop.executed()).doesNotContain("capture");
            assertThat(shop.get(Operators.DEAD_LETTERS).findValuesAsString("reason"))
                    .containsExactly("payment_unavailable");
            assertThat(shop.intervene(verb, order).getHttpStatus()).isEqualTo(202);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo(charge);
        });
    }

    @Test
    void noReplayTakesAStuckOrderThroughAWaitThatNobodyHasPassed() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':66}");
            SeenOrder order = place(shop, "confirm", LONG, "cancel");
            shop.takeDown(PAYMENT);
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0}");
            shop.idle(64 + BUDGET_SECONDS + 5);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");

            shop.restore(shop.world.backups.take());
            shop.post("/v1/replays", "{}");
            shop.idle(70);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, WaitsTest::state, SeenOrder::getCharge)
                    .containsExactly("replaying", "open", "uncharged");
            shop.intervene("cancel", order);
        });
    }

    @Test
    @ExpectedToFail(value = "A restore could make it pending again", withExceptions = KnownFailure.class)
    void anOrderWhosePassReachesNoProviderIsStuckAfterItsBudget() {
        String status = Shop.outcome(PLAN, Plant.NONE, shop -> {
            SeenOrder order = place(shop, "payment", LONG, "cancel");
            shop.takeDown(PAYMENT, WAREHOUSE);
            assertThat(shop.askOnce(Clients.passing(order, "gate")).getHttpStatus())
                    .isEqualTo(503);
            shop.idle(3 * BUDGET_SECONDS);
            String shown = shop.read(order).getStatus();
            shop.heal();
            shop.idle(70);
            shop.intervene("replay", order);
            return shown;
        });

        KnownFailure.of(() -> assertThat(status).isEqualTo("stuck"));
    }

    @Test
    void anOrderThatTimesOutAfterAColdStartInAnOutageIsStuckAfterItsBudget() {
        run(shop -> {
            shop.place(1);
            shop.idle(2);
            shop.cutPowerInAnOutageOf(PAYMENT);
            SeenOrder order = place(shop, "payment", Duration.ofSeconds(3), "pass");
            shop.idle(3 * BUDGET_SECONDS);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, WaitsTest::state)
                    .containsExactly("stuck", "passed");
            shop.heal();
            shop.idle(70);
            CheckoutTest.requireThatAReplayPays(shop, order);
        });
    }

    @ParameterizedTest
    @CsvSource({"payment, PAYMENT", "stock, WAREHOUSE", "shipping, WAREHOUSE"})
    void afterAColdStartInAnOutageTheOtherProviderNotesAPass(String before, Provider down) {
        run(shop -> {
            SeenOrder order = place(shop, before, LONG, "cancel");
            shop.cutPowerInAnOutageOf(down);

            assertThat(shop.askOnce(Clients.passing(order, "gate")).getHttpStatus())
                    .isEqualTo(202);

            shop.heal();
        });
    }

    /** This pass would confirm its order, so its note needs both fences. */
    @ParameterizedTest
    @CsvSource({"PAYMENT, payment_unavailable", "WAREHOUSE, warehouse_unavailable"})
    void aLastPassAfterAColdStartInAnOutageIsStuckAndStaysSoThroughARestore(Provider down, String reason) {
        run(shop -> {
            SeenOrder order = place(shop, "confirm", LONG, "cancel");
            Backups.Copy copy = shop.world.backups.take();
            shop.cutPowerInAnOutageOf(down);
            assertThat(shop.askOnce(Clients.passing(order, "gate")).getHttpStatus())
                    .isEqualTo(503);
            shop.idle(BUDGET_SECONDS + 3);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason)
                    .containsExactly("stuck", reason);
            shop.world.recoveries.leaveParked();

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            WaitsTest.pass(shop, order);
            CheckoutTest.requireThatAReplayPays(shop, order);
        });
    }

    @Test
    void timedOutOrdersGoOnIfTheProvidersReturnLateInTheBudget() {
        Shop.run(Shop.small(Duration.ofSeconds(50), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            List<SeenOrder> orders = Stream.generate(() -> place(shop, "payment", Duration.ofSeconds(6), "pass"))
                    .limit(4)
                    .toList();
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.idle(48);
            shop.heal();
            shop.idle(70);

            assertThat(orders.stream().map(shop::read))
                    .extracting(SeenOrder::getCharge)
                    .containsOnly("charged");
        });
    }

    /** A bad order keeps payment telling of failing calls, while the question hangs at a provider that serves the rest. */
    @Test
    void aPassedChallengeIsNotGivenUpWhilePaymentIsUp() {
        Shop.run(Shop.small(Duration.ofSeconds(BUDGET_SECONDS), Duration.ofSeconds(100), 3), Plant.NONE, shop -> {
            SeenOrder bad = place(shop, "stock", LONG, "cancel");
            SeenOrder order = checkOut(shop, "tok_challenge_pass", 1);
            shop.fail("refuse void");
            shop.intervene("cancel", bad);
            shop.world.providers.put(PAYMENT, "settings", "{'latency_ms':{'resume':{'p50':85000,'p99':85000}}}");
            shop.decide(waking(order));

            shop.idle(100);

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            shop.heal();
        });
    }

    @Test
    void aPassAddsNoOrderToAFullBacklogUnlessItsTimeIsNearlyUp() {
        Plan plan = Plan.scripted(
                List.of("", "", ""), 1, 10, Duration.ofMinutes(10), Duration.ofSeconds(1), SimulatedCluster.SMALL, 20);
        Shop.run(plan, Plant.NONE, shop -> {
            SeenOrder patient = place(shop, "payment", LONG, "cancel");
            SeenOrder urgent = place(shop, "payment", Duration.ofMinutes(5), "cancel");
            shop.takeDown(PAYMENT);
            shop.place(10);

            assertThat(shop.askOnce(Clients.passing(patient, "gate")).getProblem())
                    .isEqualTo("unavailable");
            assertThat(shop.backlog("moving")).isEqualTo(10);
            assertThat(shop.askOnce(Clients.passing(urgent, "gate")).getHttpStatus())
                    .isEqualTo(202);

            shop.heal();
            shop.idle(10);
            assertThat(WaitsTest.pass(shop, patient).getHttpStatus()).isEqualTo(202);
        });
    }

    @Test
    void aPageOfWaitsKeepsToItsLimit() {
        run(shop -> {
            Exchange.Builder placing = WaitsTest.waiting(shop, "customer-1", "payment", LONG, "cancel");
            Contents.Builder contents = placing.getPlaceBuilder().getContentsBuilder();
            for (String name : List.of("second", "third")) {
                contents.addWaits(contents.getWaits(0).toBuilder().setName(name));
            }
            SeenOrder order = shop.ask(placing).getOrders(0);

            List<List<String>> pages = new ArrayList<>();
            String cursor = "";
            do {
                JsonNode page = shop.get("/v1/waits?limit=2" + (cursor.isEmpty() ? "" : "&cursor=" + cursor));
                pages.add(page.required("waits").findValuesAsString("name"));
                cursor = page.path("next_cursor").asString("");
            } while (!cursor.isEmpty());

            assertThat(pages).containsExactly(List.of("gate", "second"), List.of("third"));
            shop.intervene("cancel", order);
        });
    }

    @Test
    void noPageMissesAWaitWhoseOrderIsReplayedMeanwhile() {
        boolean found = Shop.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':70}");
            place(shop, "payment", Duration.ofMinutes(5), "cancel");
            place(shop, "payment", Duration.ofMinutes(5), "cancel");
            SeenOrder order = place(shop, "stock", LONG, "cancel");
            shop.takeDown(PAYMENT);
            shop.idle(90);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.heal();
            shop.idle(20);
            JsonNode first = shop.get("/v1/waits?limit=1");
            shop.intervene("replay", order);
            shop.idle(5);
            JsonNode rest =
                    shop.get("/v1/waits?cursor=" + first.path("next_cursor").asString());
            assertThat(state(shop.read(order))).isEqualTo("open");
            shop.intervene("cancel", order);
            shop.idle(300);
            return (first.toString() + rest).contains(order.getId());
        });

        assertThat(found).isTrue();
    }

    @Test
    void noPageMissesAChallengeThatIsAskedAboutMeanwhile() {
        boolean found = Shop.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'latency_ms':{'resume':{'p50':900,'p99':900}}}");
            SeenOrder order = checkOut(shop, "tok_challenge", 1, Duration.ofSeconds(45));
            place(shop, "payment", Duration.ofSeconds(50), "cancel");
            place(shop, "payment", Duration.ofSeconds(50), "cancel");
            // The timer asks 30 s after the challenge began, and three of those have gone by.
            shop.world.simulation.runFor(Duration.ofMillis(27_400));
            JsonNode first = shop.get("/v1/waits?limit=1");
            shop.idle(3);
            JsonNode rest =
                    shop.get("/v1/waits?cursor=" + first.path("next_cursor").asString());
            assertThat(shop.read(order).getPaymentWait().getState()).isEqualTo("open");
            shop.idle(40);
            return (first.toString() + rest).contains(order.getId());
        });

        assertThat(found).isTrue();
    }

    @Test
    void noPageMissesAWaitWhoseHoldIsRenewedMeanwhile() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':70}");
            place(shop, "payment", Duration.ofMinutes(5), "cancel");
            place(shop, "payment", Duration.ofMinutes(5), "cancel");
            SeenOrder renewed = place(shop, "stock", Duration.ofMinutes(6), "cancel");
            shop.world.providers.put(PAYMENT, "settings", "{'latency_ms':{'authorize':{'p50':900,'p99':900}}}");
            shop.idle(55);
            shop.await(Clients.pathOf(renewed), order -> order.path("replays").asInt() == 1);
            JsonNode first = shop.get("/v1/waits?limit=1");
            shop.idle(2);

            JsonNode rest =
                    shop.get("/v1/waits?cursor=" + first.path("next_cursor").asString());

            assertThat(first.toString() + rest).contains(renewed.getId());
            shop.intervene("cancel", renewed);
            shop.idle(300);
        });
    }

    @Test
    void aChallengeThatPaymentCannotTellOfStaysListedSaysWhyAndIsStuckAfterItsBudget() {
        run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge_pass", 1);
            shop.takeDown(PAYMENT);
            shop.decide(waking(order));
            shop.idle(3);
            assertThat(listed(shop, "payment")).containsExactly(order.getId());
            assertThat(CheckoutTest.summary(shop.read(order)))
                    .isEqualTo("pending payment_unavailable unknown open action");

            shop.idle(BUDGET_SECONDS);
            assertThat(CheckoutTest.summary(shop.read(order)))
                    .isEqualTo("stuck payment_unavailable unknown closed action");
            assertThat(listed(shop, "payment")).isEmpty();

            shop.heal();
            shop.idle(70);
            CheckoutTest.requireThatAReplayPays(shop, order);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void passedChallengesGoOnIfPaymentReturnsLateInTheBudget(int count) {
        Shop.run(Shop.small(Duration.ofSeconds(50), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            List<SeenOrder> orders = Stream.generate(() -> checkOut(shop, "tok_challenge_pass", 1))
                    .limit(count)
                    .toList();
            shop.takeDown(PAYMENT);
            orders.forEach(order -> shop.decide(waking(order)));
            shop.idle(48);
            shop.heal();
            shop.idle(70);

            assertThat(orders.stream().map(shop::read))
                    .extracting(SeenOrder::getCharge)
                    .containsOnly("charged");
            assertThat(shop.executed()).doesNotContain("void");
        });
    }

    /** With no fence at payment, the question is never sent, and so never fails. */
    @Test
    void aChallengeWhoseQuestionGetsNoTurnIsStuckAMinuteAfterItsBudget() {
        run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge_pass", 1);
            shop.cutPowerInAnOutageOf(PAYMENT);
            shop.decide(waking(order));
            shop.place(1);
            shop.idle(BUDGET_SECONDS + 30);
            assertThat(shop.read(order).getStatus()).isEqualTo("pending");
            shop.idle(40);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");

            shop.heal();
            shop.idle(70);
            CheckoutTest.requireThatAReplayPays(shop, order);
        });
    }

    /** The provider calls a payment declined once it has been voided. */
    @Test
    void aQuestionThatIsAnsweredAfterItsChallengeWasGivenUpRejectsNoOrderInARecovery() {
        run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge_pass", 1);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','operation':'resume'}]");
            shop.decide(waking(order));
            shop.idle(BUDGET_SECONDS + 3);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.heal();
            shop.idle(70);
            shop.world.recoveries.leaveParked();

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            CheckoutTest.requireThatAReplayPays(shop, order);
        });
    }

    @Test
    void aCheckoutShowsNoAttemptsOfAnOutageThatItHasWaitedThrough() {
        Shop.run(Shop.small(Duration.ofMinutes(5), Duration.ofSeconds(1), 40), Plant.NONE, shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 3);
            shop.takeDown(PAYMENT);
            shop.place(30);
            shop.idle(20);
            shop.heal();
            shop.idle(20);

            shop.decide(givingCard(order, "a", "tok_decline_again"));

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getAttempt, SeenOrder::getReason)
                    .containsExactly(1, "");
        });
    }

    private static void run(Consumer<Shop> script) {
        Shop.run(PLAN, Plant.NONE, script);
    }
}
