package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What an order shows after a restore agrees with what had happened to it. */
class WrongAfterARestoreTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    @Test
    void aCaptureIsNotExportedAgainForTheTimeOfItsRecovery() {
        List<String> capturedAt = new ArrayList<>();
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse capture");
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.awaitRest();
            capturedAt.add(timeOfCapture(shop, order).orElseThrow());
            shop.idle(60);

            shop.restore(copy);

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            timeOfCapture(shop, order).ifPresent(capturedAt::add);
        });

        // A capture that shows no time at all is not wrong.
        Instant soonAfter = Instant.parse(capturedAt.getFirst()).plusSeconds(5);
        assertThat(capturedAt).map(Instant::parse).allMatch(soonAfter::isAfter);
    }

    @Test
    void anOrderThatIsCancelledForItsLostBasketSaysWhy() {
        SeenOrder cancelled = Shop.outcome(SMALL, Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder order = shop.placeHeldUpBy("refuse reserve");

            shop.restore(copy);
            shop.awaitRest();
            return shop.read(order);
        });

        assertThat(cancelled.getStatus()).isEqualTo("cancelled");
        assertThat(cancelled.getBasketLost()).isTrue();
        assertThat(cancelled.getReason()).isNotEmpty();
    }

    @Test
    void aWaitWhosePassWasRefusedReadsClosedAfterEachRecovery() {
        List<String> states = Shop.outcome(SMALL, Plant.NONE, shop -> {
            SeenOrder order = WaitsTest.place(shop, "confirm", Duration.ofDays(30), "cancel");
            Backups.Copy beforeThePass = shop.world.backups.take();
            shop.awaitNodes();
            // Payment keeps the pass's note, but the cancellation is decided before the node hears of that.
            shop.fail("lose_reply void");
            shop.world.clients.shop(Clients.passing(order, "gate"), _ -> {});
            shop.world.simulation.runFor(Duration.ofMillis(100));
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.heal();
            shop.awaitRest();
            assertThat(WaitsTest.pass(shop, order).getProblem()).isEqualTo("wait_closed");
            Backups.Copy afterTheEnd = shop.world.backups.take();

            List<String> shown = new ArrayList<>();
            for (Backups.Copy copy : List.of(beforeThePass, afterTheEnd)) {
                shop.restore(copy);
                shop.awaitRest();
                SeenOrder recovered = shop.read(order);
                assertThat(recovered.getStatus()).isEqualTo("cancelled");
                shown.add(WaitsTest.state(recovered));
            }
            return shown;
        });

        assertThat(states).containsExactly("closed", "closed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"declined", "out of time", "out of stock"})
    void aPassThatARejectionHasCrossedReadsTheSameAfterARecovery(String rejection) {
        Shop.run(Shop.small(Duration.ofMinutes(5), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            SeenOrder order = placeToBeRejected(shop, rejection);
            Backups.Copy beforeThePass = shop.world.backups.take();
            shop.awaitNodes();
            // The providers keep the pass's note, but the node hears of the rejection first.
            shop.fail("lose_reply void", "lose_reply unbook", "refuse lookup");
            shop.world.clients.shop(Clients.passing(order, "gate"), _ -> {});
            shop.idle(20);
            shop.heal();
            shop.idle(70);
            SeenOrder ended = shop.read(order);
            assertThat(ended.getStatus()).isEqualTo("rejected");

            shop.restore(beforeThePass);
            shop.awaitRest();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, WaitsTest::state)
                    .containsExactly("rejected", WaitsTest.state(ended));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"declined", "out of stock", "challenged"})
    void suchAnOrderIsStuckIfNoProviderTakesTheNoteAndItsReplayRejectsIt(String rejection) {
        Shop.run(Shop.small(Duration.ofSeconds(30), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            SeenOrder order = placeToBeRejected(shop, rejection);
            shop.fail("refuse void", "refuse unbook");
            shop.world.clients.shop(Clients.passing(order, "gate"), _ -> {});
            for (int look = 0; look < 12; look++) {
                shop.idle(5);
                shop.read(order);
            }
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.heal();
            shop.idle(70);

            shop.intervene("replay", order);
            shop.awaitRest();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold, WaitsTest::state)
                    .containsExactly("rejected", "none", "passed");
        });
    }

    @Test
    void suchAnOrderTakesNoCardAfterItsShoppersTime() {
        Shop.run(Shop.small(Duration.ofMinutes(5), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            SeenOrder order = placeToBeRejected(shop, "out of time");
            shop.idle(2);
            shop.fail("refuse void", "refuse unbook");
            shop.world.clients.shop(Clients.passing(order, "gate"), _ -> {});
            shop.idle(20);

            assertThat(shop.decide(Checkouts.givingCard(order, "a", "tok_new")).getProblem())
                    .isEqualTo("no_card_needed");

            shop.heal();
            shop.idle(70);
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
        });
    }

    /** It waits before its confirmation, and is rejected once the providers answer, or 15 s from now. */
    private static SeenOrder placeToBeRejected(Shop shop, String rejection) {
        Exchange.Builder request = WaitsTest.waiting(shop, "customer-2", "confirm", Duration.ofDays(30), "cancel");
        switch (rejection) {
            case "declined" -> {
                shop.fail("refuse authorize");
                request.getPlaceBuilder().setPaymentToken("tok_decline");
            }
            case "out of time", "challenged" ->
                request.getPlaceBuilder()
                        .setPaymentToken(rejection.equals("challenged") ? "tok_challenge" : "tok_decline")
                        .getCheckoutBuilder()
                        .setTries(2)
                        .setTimeoutMillis(15_000);
            default -> {
                shop.fail("refuse reserve");
                RestoreTest.doom(shop, request, RestoreTest.Ending.OUT_OF_STOCK);
            }
        }
        return shop.ask(request).getOrders(0);
    }

    /** The wait that the lost history has opened began after the card that it was given. */
    @ParameterizedTest
    @CsvSource({"10, stuck", "100, rejected"})
    void aShopperKeepsTheTimeOfAWaitThatTheCopyLacks(int secondsToTheRestore, String status) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = CheckoutTest.checkOut(shop, "tok_decline", 3, Duration.ofSeconds(90));
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(60);
            shop.decide(Checkouts.givingCard(order, "a", "tok_decline_again"));
            shop.idle(secondsToTheRestore);
            shop.world.recoveries.leaveParked();

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo(status);
            shop.intervene("cancel", order);
        });
    }

    @ParameterizedTest
    @CsvSource({"gate, 202", "second, 409"})
    void theRepeatOfAPassGetsItsFirstAnswerThoughTheOrdersWaitsAreLost(String name, int status) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            Backups.Copy empty = shop.world.backups.take();
            Exchange.Builder placing = WaitsTest.waiting(shop, "customer-1", "stock", Duration.ofHours(1), "cancel");
            Contents.Builder contents = placing.getPlaceBuilder().getContentsBuilder();
            contents.addWaits(contents.getWaits(0).toBuilder().setName("second"));
            SeenOrder order = shop.ask(placing).getOrders(0);
            assertThat(WaitsTest.pass(shop, order).getHttpStatus()).isEqualTo(202);

            shop.restore(empty);
            shop.awaitRest();

            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
            assertThat(shop.decide(Clients.passing(order, name)).getHttpStatus())
                    .isEqualTo(status);
        });
    }

    @Test
    void theRepeatOfAReplayWithANewCardIsTakenThoughARestoreHasLostItsKey() {
        Shop shop = new Shop(new World(1, SMALL, Plant.NONE));
        shop.awaitNodes();
        SeenOrder order = shop.placeHeldUpBy("refuse capture");
        shop.world.recoveries.leaveParked();
        shop.restore(shop.world.backups.take());
        Backups.Copy parked = shop.world.backups.take();
        shop.awaitNodes();
        assertThat(takesReplay(shop, order, "first", "tok_new")).isTrue();

        shop.restore(parked);

        assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        assertThat(takesReplay(shop, order, "first", "tok_new")).isTrue();
        assertThat(takesReplay(shop, order, "second", "tok_other")).isFalse();
        assertThat(shop.executed()).containsOnlyOnce("capture");
    }

    private static boolean takesReplay(Shop shop, SeenOrder order, String key, String card) {
        List<Boolean> taken = new ArrayList<>();
        shop.world.clients.startJob(
                Clients.pathOf(order) + "/replay",
                "{\"payment_token\":\"" + card + "\"}",
                key,
                answer -> taken.add(answer != null));
        shop.idle(10);
        return taken.getFirst();
    }

    /** The order may go on waiting, or be parked until an operator replays it. */
    @Test
    void anOrderWhoseShopperHasATryAndTimeLeftIsNotRejected() {
        String status = Shop.outcome(SMALL, Plant.NONE, shop -> {
            Exchange.Builder request = shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER);
            request.getPlaceBuilder()
                    .setPaymentToken("tok_decline")
                    .getCheckoutBuilder()
                    .setTries(2)
                    .setTimeoutMillis(Duration.ofMinutes(15).toMillis());
            SeenOrder order = shop.ask(request).getOrders(0);
            shop.idle(1);
            assertThat(CheckoutTest.summary(shop.read(order))).endsWith("open payment_token");

            shop.world.recoveries.leaveParked();
            shop.restore(shop.world.backups.take());
            String shown = shop.read(order).getStatus();
            shop.intervene("cancel", order);
            return shown;
        });

        assertThat(status).isIn("pending", "stuck");
    }

    @ParameterizedTest
    @CsvSource({"tok_decline, false", "tok_decline, true", "tok_challenge_fail, false", "tok_challenge_fail, true"})
    void itsReplayAsksTheShopperForAnotherCard(String card, boolean copyLacksDecline) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = CheckoutTest.checkOut(shop, card, 2, Duration.ofMinutes(15));
            Backups.Copy early = shop.world.backups.take();
            shop.heal();
            shop.idle(40);
            assertThat(CheckoutTest.summary(shop.read(order))).endsWith("open payment_token");
            shop.world.recoveries.leaveParked();
            shop.restore(copyLacksDecline ? early : shop.world.backups.take());

            shop.intervene("replay", order);
            assertThat(CheckoutTest.summary(shop.read(order))).endsWith("open payment_token");
            assertThat(shop.decide(Checkouts.givingCard(order, "a", "tok_new")).getHttpStatus())
                    .isEqualTo(202);
            shop.awaitRest();

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(CheckoutTest.tokensTried(shop)).containsExactly(card, "tok_new");
        });
    }

    @Test
    void aChallengeThatWasGivenUpInAnOutageCostsNoTry() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = CheckoutTest.checkOut(shop, "tok_challenge_fail", 2, Duration.ofMinutes(15));
            shop.takeDown(Provider.PAYMENT);
            shop.decide(Checkouts.waking(order));
            shop.idle(15);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.heal();
            shop.idle(70);
            shop.intervene("replay", order);
            shop.idle(40);
            assertThat(CheckoutTest.summary(shop.read(order))).endsWith("open payment_token");
            shop.world.recoveries.leaveParked();

            shop.restore(shop.world.backups.take());

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.intervene("cancel", order);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderWhoseWaitForACardHasTimedOutStaysRejected(boolean copyIsOfParkedOrder) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = CheckoutTest.checkOut(shop, "tok_decline", 2, Duration.ofMinutes(2));
            shop.world.recoveries.leaveParked();
            if (copyIsOfParkedOrder) {
                shop.restore(shop.world.backups.take());
                assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            }
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            if (copyIsOfParkedOrder) {
                shop.intervene("replay", order);
            }
            shop.idle(125);
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
        });
    }

    @Test
    void anOrderThatOneRecoveryHasRejectedWithoutItsBasketStaysRejected() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            Backups.Copy without = shop.world.backups.take();
            shop.awaitNodes();
            SeenOrder order = CheckoutTest.checkOut(shop, "tok_decline", 2, Duration.ofMinutes(15));
            Backups.Copy with = shop.world.backups.take();

            for (Backups.Copy copy : List.of(without, with)) {
                shop.restore(copy);
                assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
            }
        });
    }

    /** Payment's clock and the nodes' steady clocks both show that the other two have stepped. */
    @Test
    void ordersOfTwoHistoriesAreListedNewestFirstThoughTheWarehousesClockSteppedWithTheNodes() {
        List<String> newestAndListed = BeyondARestoreTest.outcome(SMALL, Plant.NONE, shop -> {
            shop.world.providers.letWarehouseEchoClocks();
            Backups.Copy empty = shop.world.backups.take();
            stepClocks(shop, 1);
            SeenOrder older = shop.placeHeldUpBy("refuse authorize");
            stepClocks(shop, -1);
            Backups.Copy withOlder = shop.world.backups.take();
            shop.restore(empty);
            SeenOrder newer = shop.decide(shop.world.shoppers.newOrder(older.getCustomer()))
                    .getOrders(0);
            shop.awaitRest();

            shop.restore(withOlder);

            JsonNode listed =
                    shop.get("/v1/customers/" + older.getCustomer() + "/orders").required("orders");
            assertThat(listed).hasSize(2);
            return List.of(newer.getId(), listed.get(0).required("id").asString());
        });

        assertThat(newestAndListed.getLast()).isEqualTo(newestAndListed.getFirst());
    }

    private static void stepClocks(Shop shop, int hours) {
        SMALL.founders().forEach(node -> shop.world.fleet.stepClock(node, hours));
        shop.idle(3);
    }

    private static Optional<String> timeOfCapture(Shop shop, SeenOrder order) {
        return shop.get(Clients.pathOf(order))
                .required("history")
                .valueStream()
                .filter(entry -> entry.required("outcome").asString().equals("captured"))
                .findFirst()
                .orElseThrow()
                .path("at")
                .stringValueOpt()
                .filter(time -> !time.isEmpty());
    }
}
