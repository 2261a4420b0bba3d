package larkspur.simulation;

import static larkspur.simulation.Checkouts.givingCard;
import static larkspur.simulation.Checkouts.waking;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.simulators.v1.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments that need their shoppers. */
class CheckoutTest {
    private static final int TIMEOUT_SECONDS = 100;

    @Test
    void aFalseWakeConfirmsNothingAndATrueOneLetsTheOrderGoOn() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge", 1);
            shop.decide(waking(order));
            shop.idle(20);
            SeenOrder waiting = shop.read(order);
            assertThat(summary(waiting)).isEqualTo("pending  unknown open action");
            assertThat(shop.get("/v1/cluster").at("/backlog/moving").asInt()).isZero();

            shop.world.providers.answerChallenge(waiting.getPaymentReference(), true);
            shop.decide(waking(order));
            shop.idle(1);

            assertThat(summary(shop.read(order))).isEqualTo("confirmed  held passed action");
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {5, TIMEOUT_SECONDS - 5})
    void aChallengeThatIsPassedWithNoWakeIsFoundByTheEnd(int seconds) {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge", 1);
            shop.idle(seconds);
            shop.world.providers.answerChallenge(order.getPaymentReference(), true);
            shop.idle(35);
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void anAbandonedChallengeIsVoidedButOnlyOnceTheProviderHasHadTheLastWord() {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge", 3);
            shop.takeDown(Provider.PAYMENT);
            shop.idle(TIMEOUT_SECONDS + 10);
            assertThat(shop.read(order).getStatus()).isEqualTo("pending");

            shop.heal();
            shop.idle(70);

            assertThat(summary(shop.read(order))).isEqualTo("rejected payment_declined none closed action");
            assertThat(shop.executed()).containsExactly("authorize", "void");
        });
    }

    @Test
    void aShopperReplacesAFailedChallengeAndADeclinedCard() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge_fail", 3);
            assertThat(shop.decide(givingCard(order, "early", "tok_0")).getProblem())
                    .isEqualTo("no_card_needed");
            shop.decide(waking(order));
            shop.idle(1);
            assertThat(summary(shop.read(order))).isEqualTo("pending  unknown open payment_token");

            assertThat(shop.decide(givingCard(order, "a", "tok_decline"))
                            .getOrders(0)
                            .getPaymentWait()
                            .getTriesLeft())
                    .isOne();
            assertThat(shop.decide(givingCard(order, "a", "tok_decline")).getReplayed())
                    .isTrue();
            assertThat(shop.decide(givingCard(order, "a", "tok_1")).getProblem())
                    .isEqualTo("key_reused");
            assertThat(shop.decide(givingCard(order, "b", "tok_2")).getOrders(0).getHold())
                    .isEqualTo("held");
            shop.idle(1);

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.read(order).getReplays()).isZero();
            assertThat(tokensTried(shop)).containsExactly("tok_challenge_fail", "tok_decline", "tok_2");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastTryOrTheTimeoutRejectsWithTheLastDecline(boolean triesAgain) {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline_expired_card", 2);
            if (triesAgain) {
                shop.decide(givingCard(order, "a", "tok_decline_insufficient_funds"));
            }
            shop.idle(triesAgain ? 1 : TIMEOUT_SECONDS + 6);

            SeenOrder end = shop.read(order);
            assertThat(summary(end)).startsWith("rejected payment_declined none");
            assertThat(end.getDeclineCode()).isEqualTo(triesAgain ? "insufficient_funds" : "expired_card");
            assertThat(shop.decide(givingCard(order, "late", "tok_1")).getProblem())
                    .isEqualTo("no_card_needed");
        });
    }

    @Test
    void aCancellationVoidsAChallengeThatIsPassedAtThatMoment() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge_pass", 1);
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse','operation':'resume'}]");
            shop.decide(waking(order));
            shop.intervene("cancel", order);
            shop.heal();
            shop.idle(10);

            assertThat(summary(shop.read(order))).isEqualTo("cancelled  none closed action");
            assertThat(shop.executed()).containsExactly("authorize", "void");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreVoidsAnOpenChallengeAndParksItsOrderOrCancelsALostOne(boolean inTheCopy) {
        Shop.run(shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder order = checkOut(shop, "tok_challenge_pass", 2);
            copy = inTheCopy ? shop.world.backups.take() : copy;

            restoreWithoutAReplay(shop, copy);
            shop.idle(2);

            assertThat(summary(shop.read(order)))
                    .startsWith(inTheCopy ? "stuck restored none closed" : "cancelled restored none");
            assertThat(shop.executed()).containsExactly("authorize", "void");
            if (inTheCopy) {
                requireThatAReplayPays(shop, order);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreDoesNotCallAChallengeDeclinedThatTheNodesGaveUp(boolean stuckInTheCopy) {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            shop.fail("garbage authorize", "refuse lookup", "refuse void");
            SeenOrder order = checkOut(shop, "tok_challenge_pass", 1);
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(10);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            copy = stuckInTheCopy ? shop.world.backups.take() : copy;
            shop.heal();
            shop.idle(70);
            assertThat(shop.executed()).containsExactly("authorize", "void");

            restoreWithoutAReplay(shop, copy);

            assertThat(summary(shop.read(order))).startsWith("stuck").contains(" none ");
            requireThatAReplayPays(shop, order);
        });
    }

    @Test
    void aRestoreKeepsTheRejectionOfAChallengeThatHadTimedOut() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge", 2);
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(TIMEOUT_SECONDS + 6);

            restoreWithoutAReplay(shop, copy);

            assertThat(summary(shop.read(order))).startsWith("rejected payment_declined none");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplayAfterARestoreUsesTheShoppersLastCardOrNone(boolean cardInTheCopy) {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 2);
            Backups.Copy copy = shop.world.backups.take();
            shop.decide(givingCard(order, "a", "tok_challenge_pass"));
            copy = cardInTheCopy ? shop.world.backups.take() : copy;

            restoreWithoutAReplay(shop, copy);
            shop.idle(2);

            assertThat(summary(shop.read(order))).startsWith("stuck restored");
            if (cardInTheCopy) {
                requireThatAReplayPays(shop, order);
                assertThat(tokensTried(shop))
                        .containsExactly("tok_decline", "tok_challenge_pass", "tok_challenge_pass");
            } else {
                shop.intervene("replay", order);
                shop.idle(2);
                assertThat(shop.get("/v1/dead-letters").toString()).contains("cancel the order");
                assertThat(tokensTried(shop)).containsExactly("tok_decline", "tok_challenge_pass");
                shop.intervene("cancel", order);
            }
        });
    }

    /** "Aa" and "BB" have the same {@link String#hashCode}. */
    @Test
    void aRestoreTellsApartCardsWhoseTokensDifferInTwoLetters() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 3);
            shop.decide(givingCard(order, "a", "tok_challenge_failAa"));
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(40);
            shop.decide(givingCard(order, "b", "tok_challenge_failBB"));

            restoreWithoutAReplay(shop, copy);
            shop.idle(2);
            shop.intervene("replay", order);
            shop.idle(2);

            assertThat(tokensTried(shop))
                    .containsExactly("tok_decline", "tok_challenge_failAa", "tok_challenge_failBB");
            shop.intervene("cancel", order);
        });
    }

    @Test
    void aKeyRefusesACardWhoseTokenDiffersInTwoLetters() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 3);
            shop.decide(givingCard(order, "a", "tok_declineAa"));

            assertThat(shop.decide(givingCard(order, "a", "tok_declineBB")).getProblem())
                    .isEqualTo("key_reused");
        });
    }

    @Test
    void aCardThatWasReplacedBeforeTheCopyRenewsAHoldFromAfterIt() {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':20}");
            SeenOrder order = checkOut(shop, "tok_decline", 2);
            shop.fail("refuse authorize", "refuse book");
            shop.askOnce(givingCard(order, "a", "tok_new"));
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse book");
            shop.idle(30);

            restoreWithoutAReplay(shop, copy);
            shop.heal();
            requireThatAReplayPays(shop, order);

            assertThat(tokensTried(shop)).containsExactly("tok_decline", "tok_new", "tok_new");
        });
    }

    @Test
    void aRestoreDoesNotReopenAWaitForACardThatHadTimedOut() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 2);
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(TIMEOUT_SECONDS + 6);

            shop.restore(copy);

            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
        });
    }

    @Test
    void aCardThatWasReplacedAfterTheCopyIsNotUsedToRenewTheHold() {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':20}");
            shop.fail("refuse authorize", "refuse book");
            SeenOrder order = checkOut(shop, "tok_challenge_fail", 2);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse book");
            shop.idle(3);
            shop.decide(waking(order));
            shop.idle(1);
            assertThat(shop.decide(givingCard(order, "a", "tok_new")).getHttpStatus())
                    .isEqualTo(202);
            shop.idle(30);

            shop.restore(copy);
            shop.intervene("replay", order);
            shop.idle(10);

            assertThat(tokensTried(shop)).containsExactly("tok_challenge_fail", "tok_new");
            shop.intervene("cancel", order);
        });
    }

    @ParameterizedTest
    @CsvSource({"void, no_card_needed", "authorize, ''"})
    void aCardThatRacesACancellationGets202OnlyIfItWasTried(String slow, String problem) {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_challenge_fail", 2);
            shop.world.providers.put(
                    Provider.PAYMENT, "settings", "{'latency_ms':{'%s':{'p50':900,'p99':900}}}".formatted(slow));
            shop.decide(waking(order));
            shop.world.simulation.runFor(Duration.ofMillis(200));
            List<Exchange> answers = new ArrayList<>();
            shop.world.clients.shop(givingCard(order, "a", "tok_new"), answers::add);
            shop.world.simulation.runFor(Duration.ofMillis(200));
            shop.intervene("cancel", order);
            shop.awaitRest();

            assertThat(tokensTried(shop).contains("tok_new")).isEqualTo(problem.isEmpty());
            assertThat(answers).extracting(Exchange::getProblem).containsExactly(problem);
            assertThat(shop.decide(givingCard(order, "a", "tok_new")).getProblem())
                    .isEqualTo(problem);
        });
    }

    @Test
    void aCardThatWasNeverSentIsRefusedOnceItsStuckOrderIsCancelled() {
        String problem = Shop.outcome(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 3);
            shop.fail("refuse authorize");
            shop.askOnce(givingCard(order, "a", "tok_new"));
            shop.idle(1);
            assertThat(shop.read(order).getStatus()).isEqualTo("pending");
            shop.idle(15);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.intervene("cancel", order);
            shop.heal();
            shop.awaitRest();
            assertThat(tokensTried(shop)).doesNotContain("tok_new");
            return shop.decide(givingCard(order, "a", "tok_new")).getProblem();
        });

        assertThat(problem).isEqualTo("no_card_needed");
    }

    @Test
    void aCardThatWasAcceptedForAReplayStaysAcceptedOnceItsOrderIsCancelled() {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 3);
            shop.fail("refuse authorize");
            assertThat(shop.decide(givingCard(order, "a", "tok_new"))
                            .getOrders(0)
                            .getStatus())
                    .isEqualTo("stuck");
            shop.intervene("cancel", order);
            shop.heal();
            shop.awaitRest();

            assertThat(shop.decide(givingCard(order, "a", "tok_new")).getHttpStatus())
                    .isEqualTo(202);
        });
    }

    @Test
    void aCardThatARestoreLeavesUntriedIsRefusedAndCostsNoTry() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 2, Duration.ofMinutes(15));
            shop.fail("refuse authorize");
            assertThat(shop.askOnce(givingCard(order, "a", "tok_new")).getHttpStatus())
                    .isEqualTo(503);

            restoreWithoutAReplay(shop, shop.world.backups.take());

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            assertThat(shop.decide(givingCard(order, "a", "tok_new")).getProblem())
                    .isEqualTo("no_card_needed");
            shop.intervene("replay", order);
            assertThat(shop.decide(givingCard(order, "b", "tok_other")).getHttpStatus())
                    .isEqualTo(202);
            shop.awaitRest();
            assertThat(tokensTried(shop)).containsExactly("tok_decline", "tok_other");
        });
    }

    @Test
    void aCardThatARestoreHasLostAndTheProviderHasTriedIsNotRefused() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 2);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse reserve");
            shop.decide(givingCard(order, "a", "tok_new"));

            restoreWithoutAReplay(shop, copy);

            assertThat(shop.decide(givingCard(order, "a", "tok_new")).getHttpStatus())
                    .isEqualTo(202);
            requireThatAReplayPays(shop, order);
            assertThat(shop.decide(givingCard(order, "a", "tok_new")).getHttpStatus())
                    .isEqualTo(202);
            assertThat(shop.decide(givingCard(order, "b", "tok_other")).getProblem())
                    .isEqualTo("no_card_needed");
        });
    }

    @Test
    void aCardThatARestoreHasLostCanBeGivenAgain() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 4, Duration.ofMinutes(15));
            Backups.Copy copy = shop.world.backups.take();
            shop.decide(givingCard(order, "a", "tok_decline_2"));
            restoreWithoutAReplay(shop, copy);
            shop.intervene("replay", order);

            assertThat(shop.decide(givingCard(order, "b", "tok_decline_2")).getHttpStatus())
                    .isEqualTo(202);

            assertThat(tokensTried(shop)).containsExactly("tok_decline", "tok_decline_2", "tok_decline_2");
            shop.intervene("cancel", order);
        });
    }

    @Test
    void aCardThatWasGivenTwiceIsNotRefusedOnceARestoreHasLostTheSecondRequest() {
        Shop.run(shop -> {
            SeenOrder order = checkOut(shop, "tok_decline", 4, Duration.ofMinutes(15));
            shop.decide(givingCard(order, "a", "tok_decline_2"));
            Backups.Copy copy = shop.world.backups.take();
            shop.decide(givingCard(order, "b", "tok_decline_2"));

            restoreWithoutAReplay(shop, copy);

            assertThat(shop.decide(givingCard(order, "b", "tok_decline_2")).getHttpStatus())
                    .isEqualTo(202);
            shop.intervene("cancel", order);
        });
    }

    private static void restoreWithoutAReplay(Shop shop, Backups.Copy copy) {
        shop.world.recoveries.leaveParked();
        shop.restore(copy);
    }

    static void requireThatAReplayPays(Shop shop, SeenOrder order) {
        shop.intervene("replay", order);
        shop.idle(40);
        assertThat(shop.read(order).getCharge()).isEqualTo("charged");
    }

    static List<String> tokensTried(Shop shop) {
        return shop.world.providers.calls().stream()
                .filter(call -> call.getOperation().equals("authorize") && call.getStatus() == 200)
                .map(Call::getPaymentToken)
                .toList();
    }

    static SeenOrder checkOut(Shop shop, String token, int tries) {
        return checkOut(shop, token, tries, Duration.ofSeconds(TIMEOUT_SECONDS));
    }

    static SeenOrder checkOut(Shop shop, String token, int tries, Duration timeout) {
        Exchange.Builder order =
                shop.world.shoppers.newOrder(shop.world.shoppers.customers().getFirst());
        order.getPlaceBuilder()
                .setPaymentToken(token)
                .getCheckoutBuilder()
                .setTries(tries)
                .setTimeoutMillis(timeout.toMillis());
        SeenOrder placed = shop.ask(order).getOrders(0);
        shop.idle(1);
        return shop.read(placed);
    }

    static String summary(SeenOrder order) {
        return String.join(
                " ",
                order.getStatus(),
                order.getReason(),
                order.getHold(),
                order.getPaymentWait().getState(),
                order.getPaymentWait().getNeeds());
    }
}
