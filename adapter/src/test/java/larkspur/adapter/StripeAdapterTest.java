package larkspur.adapter;

import static larkspur.adapter.FakeAccount.GOOD_CARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import larkspur.adapter.FakeAccount.Money;
import larkspur.adapter.FakeStripe.Fault;
import larkspur.adapter.TestAdapter.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test judges by the money at the fake, which check-provider can't see. */
class StripeAdapterTest extends StripeFixture {
    @Test
    void passesCheckProviderBesideAClustersFence() {
        String fence = "'caller':'cluster/s0','fence':'%s','replaces':['%s'],'up_to':''";
        assertThat(adapter.post("fence", "none", fence.formatted("f1", "")).status())
                .isEqualTo(200);
        adapter.requireConformance(
                "payment", "--payment-token=" + GOOD_CARD, "--declined-token=" + FakeAccount.EMPTY_CARD);
        assertThat(adapter.post("fence", "none", fence.formatted("f2", "f1")).status())
                .isEqualTo(200);
        assertThat(adapter.database.query(
                        "SELECT DISTINCT order_id FROM calls", row -> stripe.account.of(row.getString(1))))
                .contains(new Money(0, 200, 200))
                // One trial amends its order, and captures half of the hold.
                .containsOnlyOnce(new Money(0, 100, 100))
                .isSubsetOf(NONE, new Money(0, 200, 200), new Money(0, 100, 100));
    }

    @Test
    void aHoldEndsWhenItsChargeSaysAndItsTokenIsNotStored() {
        Instant earliest = Instant.now().minusSeconds(1).plus(FakeAccount.LIFE_OF_A_HOLD);
        Reply hold = authorize();
        assertThat(Instant.parse(hold.field("expires_at")))
                .isBetween(earliest, Instant.now().plus(FakeAccount.LIFE_OF_A_HOLD));
        assertThat(hold.field("payment_reference")).isEqualTo("pi_0");
        assertThat(money()).isEqualTo(HELD);
        assertThat(adapter.database.query("SELECT keys::text || calls::text FROM keys, calls", row -> row.getString(1)))
                .singleElement()
                .asString()
                .doesNotContain("pm_good");
    }

    @ParameterizedTest
    @CsvSource({"USD, 1000, 1000", "JPY, 1000, 1000", "ISK, 1000, 100000", "UGX, 5000, 500000", "MGA, 500000, 5000"})
    void amountsAreConvertedToStripesUnits(String currency, long amount, long atStripe) {
        String total = "'amount':%d,'currency':'%s'".formatted(amount, currency);
        authorize(GOOD_CARD, amount, currency);
        assertThat(money()).isEqualTo(new Money(atStripe, 0, 0));
        adapter.post("capture", "capture", "'of':'hold'," + total);
        adapter.post("refund", "refund", "'refund':'r1'," + total);
        assertThat(money()).isEqualTo(new Money(0, atStripe, atStripe));
    }

    @ParameterizedTest
    @CsvSource({
        "cus_1/pm_empty, 1000, USD, insufficient_funds",
        "cus_1/pm_authenticate, 1000, USD, authentication_required",
        "tok_123, 1000, USD, invalid_payment_token",
        "cus_1/pm_good, 49, USD, amount_too_small",
        "cus_1/pm_good, 100000000, USD, amount_too_large",
        "cus_1/pm_good, 1000, KWD, unsupported_currency_or_amount",
        "cus_1/pm_good, 500050, MGA, unsupported_currency_or_amount"
    })
    void anOrderThatStripeCannotTakeIsDeclined(String token, long amount, String currency, String code) {
        Reply reply = authorize(token, amount, currency);
        assertThat(List.of(reply.summary(), reply.field("decline_code"))).containsExactly("declined", code);
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void healthChecksReadStripeAgainOnlyOnceACallHasFailed() {
        await().during(Duration.ofMillis(2500)).atMost(Duration.ofMinutes(1)).until(() -> adapter.health() == 200);
        assertThat(stripe.count("list")).isOne();

        stripe.refuse("list", 503);
        authorize();
        await().atMost(Duration.ofSeconds(30)).until(() -> adapter.health() == 503);
        stripe.heal();
        await().atMost(Duration.ofSeconds(30)).until(() -> adapter.health() == 200);
    }

    @Test
    void aTotalOfZeroNeedsNoIntent() {
        assertThat(authorize("none", 0, "USD").summary()).isEqualTo("authorized");
        assertThat(adapter.post("capture", "capture", "'of':'hold','amount':0,'currency':'USD'")
                        .summary())
                .isEqualTo("captured");
        assertThat(stripe.count("create")).isZero();
    }

    @Test
    void aWrongStripeKeyDeclinesNothingAndIsNotShown() {
        try (var mistyped = adapterWith("sk_test_wrong")) {
            Reply reply = mistyped.post(
                    "authorize", "hold", "'amount':1000,'currency':'USD','payment_token':'" + GOOD_CARD + "'");
            assertThat(reply.summary()).isEqualTo("503 not_executed");
            assertThat(reply.field("detail")).contains("401").doesNotContain("sk_test");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "create, LOST_ANSWER, 503",
        "create, SAVED_ERROR, 503",
        "create, RATE_LIMIT, 429",
        "confirm, RATE_LIMIT, 429"
    })
    void aKeyThatCertainlyHeldNothingCanBeSentAgain(String step, Fault fault, int status) {
        stripe.failNext(step, fault);
        assertThat(authorize().summary()).isEqualTo(status + " not_executed");
        assertThat(money()).isEqualTo(NONE);
        assertThat(authorize().summary()).isEqualTo("authorized");
        assertThat(money()).isEqualTo(HELD);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RATE_LIMIT")
    void aConfirmationInDoubtIsFinishedByItsLookUp(Fault fault) {
        stripe.failNext("confirm", fault);
        assertThat(authorize().summary()).isEqualTo("500");
        assertThat(authorize().summary()).isEqualTo("409");
        assertThat(stripe.count("confirm")).isOne();
        stripe.forgetKeys();
        assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
        assertThat(money()).isEqualTo(HELD);
    }

    @Test
    void aConfirmationThatIsStillRunningAtItsLookUpKeepsItsHold() {
        stripe.failNext("confirm", Fault.LATE_REQUEST);
        authorize();
        stripe.beforeNextAnswer("read", stripe::deliverLate);
        assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
        assertThat(money()).isEqualTo(HELD);
    }

    @ParameterizedTest
    @EnumSource(names = {"LATE_REQUEST", "SAVED_ERROR", "CONFLICT"})
    void aConfirmationInDoubtThatIsVoidedCanNeverHold(Fault fault) {
        stripe.failNext("confirm", fault);
        authorize();
        stripe.forgetKeys();
        assertThat(voidHold().summary()).isEqualTo("nothing");
        assertThat(adapter.closeKey("hold")).isEqualTo("closed");
        assertThat(money()).isEqualTo(NONE);
        assertThat(stripe.account.holdsEverMade()).isZero();
    }

    @Test
    void aKeyOfAnotherAccountDeclinesNothingAndFailsTheHealthCheck() {
        authorize();
        voidHold();
        try (var wrong = adapterWith(FakeStripe.KEY_OF_AN_EMPTY_ACCOUNT);
                var right = adapterWith(FakeStripe.KEY)) {
            Reply reply = authorizeAt(wrong, "next", GOOD_CARD);
            assertThat(reply.summary()).isEqualTo("503 not_executed");
            assertThat(reply.field("detail")).contains("another account");
            assertThat(wrong.health()).isEqualTo(503);
            assertThat(right.health()).isEqualTo(200);
            assertThat(authorizeAt(right, "next", GOOD_CARD).summary()).isEqualTo("authorized");
        }
    }

    @Test
    void anUnknownCustomerIsDeclinedOnlyOnceTheKeyHasKnownAnother() {
        assertThat(authorizeAt(adapter, "stranger", "cus_2/pm_good").summary()).isEqualTo("400 not_executed");
        authorize(FakeAccount.EMPTY_CARD, 1000, "USD");
        Reply reply = authorizeAt(adapter, "stranger", "cus_2/pm_good");
        assertThat(List.of(reply.summary(), reply.field("decline_code")))
                .containsExactly("declined", "resource_missing");
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void aTestKeyThatWasLeftInPlaceDeclinesNoLiveCustomer() {
        authorize();
        assertThat(authorizeAt(adapter, "live", "cus_live/pm_good").summary()).isEqualTo("503 not_executed");
    }

    @Test
    void aRemovedCardIsDeclined() {
        stripe.account.detach("pm_good");
        assertThat(authorize().field("decline_code")).isEqualTo("invalid_payment_method");
    }

    @Test
    void aCardThatIsRemovedJustBeforeItsConfirmationIsDeclined() {
        stripe.beforeNextEffect("confirm", () -> stripe.account.detach("pm_good"));
        assertThat(authorize().field("decline_code")).isEqualTo("invalid_payment_method");
    }

    @ParameterizedTest
    @CsvSource({"true, invalid_payment_method", "false, payment_intent_incompatible_payment_method"})
    void aMethodThatIsNoCardIsDeclined(boolean refusedAtCreation, String code) {
        if (refusedAtCreation) {
            stripe.refuse("create", 400);
        }
        assertThat(authorize("cus_1/pm_link", 1000, "USD").field("decline_code"))
                .isEqualTo(code);
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void aRefundThatCannotBeListedIsUndecidedUnlessStripeIsDown() {
        authorize();
        capture();
        String body = "'refund':'r1','amount':500,'currency':'USD'";
        stripe.refuse("refunds", 403);
        assertThat(adapter.post("refund", "first", body).summary()).isEqualTo("409 not_executed");

        stripe.refuse("read", 503);
        assertThat(adapter.post("refund", "second", body).summary()).isEqualTo("503 not_executed");

        stripe.heal();
        assertThat(adapter.post("refund", "third", body).summary()).isEqualTo("refunded");
    }

    @Test
    void aRefusalWithNoCauseDeclinesNoSavedCard() {
        stripe.refuse("create", 400);
        assertThat(authorize().summary()).isEqualTo("400 not_executed");
    }

    @ParameterizedTest
    @CsvSource({
        "refund, 403, refunded", "refund, 502, refunded", "refund, 503, refunded",
        "capture, 400, captured", "capture, 403, captured", "capture, 503, captured",
        "void, 401, voided", "void, 502, voided"
    })
    void aCallThatStripeKeepsRefusingIsUndecidedUnlessStripeIsDown(String operation, int status, String result) {
        authorize();
        if (operation.equals("refund")) {
            capture();
        }
        stripe.refuse(operation.replace("void", "cancel"), status);
        adapter.post(operation, "refused", "'of':'hold','refund':'r1','amount':1000,'currency':'USD'");
        assertThat(adapter.closeKey("refused")).isEqualTo("409");

        stripe.refuse("read", 503);
        stripe.refuse("refunds", 503);
        assertThat(adapter.closeKey("refused")).isEqualTo("503");

        stripe.heal();
        assertThat(adapter.closeKey("refused")).isEqualTo(result);
    }

    @Test
    void aLostDeclineIsFoundByALookUp() {
        stripe.failNext("confirm", Fault.LOST_ANSWER);
        authorize(FakeAccount.EMPTY_CARD, 1000, "USD");
        assertThat(adapter.closeKey("hold")).isEqualTo("declined");
    }

    @Test
    void aKeyStaysOpenWhileItsIntentIsProcessing() {
        assertThat(authorize("cus_1/pm_processing", 1000, "USD").summary()).isEqualTo("202");
        assertThat(adapter.closeKey("hold")).isEqualTo("202");
        assertThat(voidHold().summary()).isEqualTo("202 not_executed");
        stripe.account.finishProcessing();
        assertThat(voidHold().summary()).isEqualTo("nothing");
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void aKeyIsNotReportedClosedUntilItsIntentIsCancelled() {
        stripe.failNext("confirm", Fault.LATE_REQUEST);
        authorize();
        stripe.refuse("confirm", 400);
        stripe.failNext("cancel", Fault.CONFLICT);
        assertThat(adapter.closeKey("hold")).isEqualTo("503");
        assertThat(money()).isEqualTo(HELD);
        assertThat(adapter.closeKey("hold")).isEqualTo("closed");
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void aKeyIsClosedThoughEveryConfirmationOfItsCardFails() {
        stripe.refuse("confirm", 500);
        authorize();
        assertThat(adapter.closeKey("hold")).isEqualTo("closed");
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void aSlowLookUpDoesNotCancelTheHoldThatAnotherProcessHasReported() {
        stripe.failNext("confirm", Fault.LATE_REQUEST);
        authorize();
        try (var second = adapterWith(FakeStripe.KEY)) {
            CompletableFuture<String> quick = new CompletableFuture<>();
            stripe.beforeNextAnswer("read", () -> {
                stripe.deliverLate();
                quick.complete(second.closeKey("hold"));
            });
            assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
            assertThat(quick).isCompletedWithValue("authorized");
        }
        assertThat(money()).isEqualTo(HELD);
    }

    @ParameterizedTest
    @CsvSource({"create, closed, 0", "confirm, authorized, 1000"})
    void aCallThatALookUpOvertakesHoldsOnlyWhatThatLookUpReported(String step, String outcome, long held) {
        CompletableFuture<String> reported = new CompletableFuture<>();
        stripe.beforeNextEffect(step, () -> reported.complete(adapter.closeKey("hold")));
        assertThat(authorize().summary()).isEqualTo(outcome.replace("closed", "blocked"));
        assertThat(reported).isCompletedWithValue(outcome);
        assertThat(adapter.closeKey("hold")).isEqualTo(outcome);
        assertThat(money()).isEqualTo(new Money(held, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"create", "confirm"})
    void aCallThatAVoidOvertakesHoldsNothing(String step) {
        stripe.beforeNextEffect(step, this::voidHold);
        assertThat(authorize().summary()).isIn("blocked", "500");
        assertThat(adapter.closeKey("hold")).isEqualTo("closed");
        assertThat(money()).isEqualTo(NONE);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RATE_LIMIT")
    void aCaptureInDoubtIsFinishedByItsLookUp(Fault fault) {
        authorize();
        stripe.failNext("capture", fault);
        assertThat(capture().summary()).isEqualTo("500");
        assertThat(adapter.closeKey("capture")).isEqualTo("captured");
        assertThat(money()).isEqualTo(CHARGED);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RATE_LIMIT")
    void aVoidInDoubtIsFinishedByItsLookUp(Fault fault) {
        authorize();
        stripe.failNext("cancel", fault);
        assertThat(voidHold().summary()).isEqualTo("500");
        assertThat(adapter.closeKey("void")).isEqualTo("voided");
        assertThat(stripe.account.of(TestAdapter.ORDER)).isEqualTo(NONE);
    }

    @Test
    void anExpiredHoldIsNotCaptured() {
        authorize();
        stripe.account.expireHolds();
        assertThat(capture().summary()).isEqualTo("no_hold");
    }

    @ParameterizedTest
    @EnumSource(names = {"LOST_ANSWER", "CONFLICT"})
    void aRefundInDoubtIsPaidOnce(Fault fault) {
        refundInDoubt(fault);
        assertThat(adapter.closeKey("try1")).isEqualTo("refunded");
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    @Test
    void aRefundBehindASavedErrorIsUndecidedUntilStripeListsIt() {
        refundInDoubt(Fault.SAVED_ERROR);
        assertThat(adapter.closeKey("try1")).isEqualTo("409");

        stripe.forgetKeys();
        assertThat(adapter.closeKey("try1")).isEqualTo("409");
        assertThat(refund("try2", "r1", 300).status()).isEqualTo(409);

        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
        assertThat(adapter.closeKey("try1")).isEqualTo("refunded");
    }

    @Test
    void aCallThatFreezesForADayAfterItsLastCheckDoesNotRepeatTheRefundThatAnotherProcessPaid() {
        authorize();
        capture();
        CompletableFuture<String> other = freezeForADayWhileAnotherProcessPays(2);
        refund("try1", "r1", 300);
        assertThat(other).isCompletedWithValue("refunded");
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLookUpThatFreezesForADayDoesNotRepeatTheRefundThatAnotherProcessPaid(int listsRead) {
        refundInDoubt(Fault.CONFLICT);
        CompletableFuture<String> other = freezeForADayWhileAnotherProcessPays(listsRead);
        adapter.closeKey("try1");
        assertThat(other).isCompletedWithValue("refunded");
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    @Test
    void aLookUpThatFreezesForADayDoesNotRepeatARefundBehindASavedError() {
        refundInDoubt(Fault.SAVED_ERROR);
        stripe.beforeNextAnswer("refunds", stripe::forgetKeys);
        String outcome = adapter.closeKey("try1");
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
        assertThat(outcome).isEqualTo("409");
    }

    @Test
    void aRefundThatNeverArrivedIsStillPaidAfterAnOutageOf22Hours() {
        refundInDoubt(Fault.CONFLICT);
        stripe.pass(Duration.ofHours(22));
        assertThat(adapter.closeKey("try1")).isEqualTo("refunded");
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    /** No second request is sent, since the first may only be held up. */
    @Test
    void aSmallRefundWhoseRequestIsLostIsFoundOnceAnOperatorHasMadeIt() {
        authorize();
        capture();
        stripe.refuse("refund", 502);
        refund("try1", "r1", 300);
        stripe.heal();
        assertThat(adapter.closeKey("try1")).isEqualTo("409");

        stripe.account.refundByHand(300, "larkspur_refund", "r1");
        assertThat(adapter.closeKey("try1")).isEqualTo("refunded");
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    @ParameterizedTest
    @CsvSource({"300, 409", "500, 409", "501, refunded", "1000, refunded"})
    void aRefundThatStripeHoldsUpIsSentAgainOnlyIfTheChargeCannotPayItTwice(long amount, String meanwhile) {
        authorize();
        capture();
        stripe.failNext("refund", Fault.LATE_REQUEST);
        refund("try1", "r1", amount);
        try (var second = adapterWith(FakeStripe.KEY)) {
            assertThat(second.closeKey("try1")).isEqualTo(meanwhile);
        }
        stripe.forgetKeys();

        assertThat(money()).isEqualTo(new Money(0, 1000, amount));
        assertThat(adapter.closeKey("try1")).isEqualTo("refunded");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLargeRefundInDoubtIsPaidOnceHoweverLateItsLookUpComes(boolean ofRelease040) {
        authorize();
        capture();
        stripe.failNext("refund", Fault.LATE_REQUEST);
        refund("try1", "r1", 501);
        if (ofRelease040) {
            var _ = adapter.database.query("UPDATE keys SET plan = plan - 'guard'", _ -> true);
        }
        stripe.forgetKeys();

        assertThat(adapter.closeKey("try1")).isEqualTo("refunded");
        stripe.forgetKeys();
        assertThat(money()).isEqualTo(new Money(0, 1000, 501));
    }

    @Test
    void aSmallRefundThatRelease040LeftInDoubtIsNotSentAgain() {
        refundInDoubt(Fault.LATE_REQUEST);
        var _ = adapter.database.query("UPDATE keys SET plan = plan - 'guard'; DELETE FROM claims", _ -> true);

        assertThat(adapter.closeKey("try1")).isEqualTo("409");
        stripe.forgetKeys();
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 403, 404, 429})
    void aSmallRefundThatStripeTurnedAwayIsSentAgain(int status) {
        refundInDoubt(Fault.CONFLICT);
        stripe.refuse("refund", status);
        assertThat(adapter.closeKey("try1")).isIn("409", "429", "503");
        stripe.heal();

        assertThat(adapter.closeKey("try1")).isEqualTo("refunded");
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    /** A gateway gives these for a request that it has passed on, and Stripe may finish the work behind a 500. */
    @ParameterizedTest
    @ValueSource(ints = {500, 502, 503, 504})
    void aSmallRefundThatMayStillExecuteIsNotSentAgain(int status) {
        refundInDoubt(Fault.CONFLICT);
        stripe.refuse("refund", status);
        adapter.closeKey("try1");
        stripe.heal();

        assertThat(adapter.closeKey("try1")).isEqualTo("409");
        assertThat(stripe.count("refund")).isEqualTo(2);
    }

    /** A commit that warns has taken effect, and is taken for a failure. */
    @Test
    void aSmallRefundIsPaidThoughTheCommitOfItsClaimSeemedToFail() {
        authorize();
        capture();
        var _ = adapter.database.query("""
                CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'unsure'; RETURN NULL; END $$;
                CREATE CONSTRAINT TRIGGER warn AFTER INSERT ON claims INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION warn()""", _ -> true);

        assertThat(refund("try1", "r1", 300).summary()).isEqualTo("503");
        try (var second = adapterWith(FakeStripe.KEY)) {
            assertThat(second.closeKey("try1")).isEqualTo("409");
        }
        stripe.failNext("refund", Fault.LATE_REQUEST);
        assertThat(adapter.closeKey("try1")).isEqualTo("409");
        assertThat(adapter.closeKey("try1")).isEqualTo("409");

        assertThat(stripe.count("refund")).isOne();
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    @Test
    void refundsThatComeBackAreListedOnceThoughASearchBreaksOff() {
        authorize();
        capture();
        List<String> ids = IntStream.rangeClosed(1, 101).mapToObj(i -> "r" + i).toList();
        ids.forEach(id -> refund("try-" + id, id, 1));
        assertThat(adapter.get("returned-refunds").body().path("refunds")).isEmpty();
        stripe.account.failRefunds();
        stripe.beforeNextAnswer("events", () -> stripe.refuse("events", 403));
        assertThat(adapter.get("returned-refunds").field("detail")).contains("read events");
        assertThat(adapter.get("returned-refunds?cursor=999", "Stored-Only").status())
                .isEqualTo(200);
        stripe.heal();

        Reply first = adapter.get("returned-refunds?cursor=");
        Reply second = adapter.get("returned-refunds?cursor=" + first.field("cursor"));
        assertThat(List.of(first, second))
                .flatMap(page -> page.body().findValuesAsString("refund"))
                .containsExactlyInAnyOrderElementsOf(ids);
        assertThat(first.body().findValuesAsString("order")).containsOnly(TestAdapter.ORDER);
        assertThat(first.body().findValuesAsString("customer")).containsOnly("ada");
        try (var restarted = adapterWith(FakeStripe.KEY)) {
            Reply last = restarted.get("returned-refunds?cursor=" + second.field("cursor"));
            assertThat(last.body().required("refunds")).isEmpty();
            assertThat(last.field("cursor")).isEqualTo(second.field("cursor"));
        }
    }

    @Test
    void aThrottledRefundDoesNotDenyWhatALookUpHasPaidMeanwhile() {
        authorize();
        capture();
        stripe.failNext("refund", Fault.RATE_LIMIT);
        stripe.beforeNextAnswer("refund", () -> {
            stripe.failNext("refund", Fault.LOST_ANSWER);
            adapter.closeKey("try1");
        });
        assertThat(refund("try1", "r1", 600).summary()).isEqualTo("500");
        assertThat(adapter.closeKey("try1")).isEqualTo("refunded");
        assertThat(money()).isEqualTo(new Money(0, 1000, 600));
        assertThat(stripe.count("refund")).isEqualTo(2);
    }

    @Test
    void aRefundUnderANewKeyIsFoundOnAnyPageAfterStripeHasForgottenItsKey() {
        authorize();
        capture();
        IntStream.rangeClosed(1, 101).forEach(i -> refund("first" + i, "r" + i, 1));
        stripe.forgetKeys();
        assertThat(refund("second", "r1", 1).summary()).isEqualTo("refunded");
        assertThat(refund("excess", "r102", 900).summary()).isEqualTo("not_refunded");
        assertThat(money().refunded()).isEqualTo(101);
    }

    @ParameterizedTest
    @CsvSource({"succeeded, refunded", "failed, not_refunded", "canceled, not_refunded"})
    void aPendingRefundHasNoVerdictUntilItEnds(String end, String result) {
        authorize();
        capture();
        stripe.account.setRefunds("pending");
        assertThat(refund("try1", "r1", 300).summary()).isEqualTo("202");
        stripe.forgetKeys();
        assertThat(adapter.closeKey("try1")).isEqualTo("202");
        // A recovery asks for it again under a new key.
        assertThat(refund("try2", "r1", 300).summary()).isEqualTo("202");
        assertThat(stripe.count("refund")).isOne();
        stripe.account.setRefunds(end);
        assertThat(adapter.closeKey("try2")).isEqualTo(result);
        assertThat(adapter.closeKey("try1")).isEqualTo(result);
    }

    @Test
    void aRefundThatTheBankSendsBackNoLongerReadsAsRefunded() {
        authorize();
        capture();
        assertThat(refund("try1", "r1", 300).summary()).isEqualTo("refunded");
        stripe.account.failRefunds();
        assertThat(money()).isEqualTo(CHARGED);
        String outcome = adapter.closeKey("try1");
        assertThat(outcome).isEqualTo("not_refunded");
    }

    @Test
    void aHoldThatWasMadeWhilePostgresCrashedIsAdopted() throws IOException {
        stripe.beforeNextAnswer("confirm", () -> {
            try {
                postgres.crash();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        Reply reply = authorize();
        postgres.start();
        assertThat(reply.summary()).isEqualTo("503");
        assertThat(await().atMost(Duration.ofMinutes(2))
                        .until(() -> adapter.closeKey("hold"), outcome -> !outcome.equals("503")))
                .isEqualTo("authorized");
        assertThat(money()).isEqualTo(HELD);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'amount':-1,'currency':'USD','payment_token':'t'|amount",
                "'amount':10.5,'currency':'USD','payment_token':'t'|amount",
                "'amount':1000,'currency':7,'payment_token':'t'|currency",
                "'amount':1000,'currency':'USD'|payment_token",
                "'amount':1000,'currency':'USD','payment_token':'t','customer':'a\\u0000'|customer",
                "'amount'|JSON"
            })
    void aBadCallIsRefusedByNameAndLeavesItsKeyFree(String fields, String cause) {
        Reply reply = adapter.post("authorize", "hold", fields);
        assertThat(reply.summary()).isEqualTo("400 not_executed");
        assertThat(reply.field("detail")).contains(cause);
        assertThat(authorize().summary()).isEqualTo("authorized");
        assertThat(authorize(GOOD_CARD, 2000, "USD").summary()).isEqualTo("422");
    }

    /** The frozen process wakes with a list of refunds that is a day old, and with clocks that have not moved. */
    private CompletableFuture<String> freezeForADayWhileAnotherProcessPays(int listsRead) {
        CompletableFuture<Void> frozen = new CompletableFuture<>();
        stripe.beforeNextAnswer("refunds", () -> frozen.complete(null));
        if (listsRead > 1) {
            return frozen.thenCompose(_ -> freezeForADayWhileAnotherProcessPays(listsRead - 1));
        }
        return frozen.thenApply(_ -> {
            try (var second = adapterWith(FakeStripe.KEY)) {
                String outcome = second.closeKey("try1");
                stripe.forgetKeys();
                return outcome;
            }
        });
    }

    private void refundInDoubt(Fault fault) {
        authorize();
        capture();
        stripe.failNext("refund", fault);
        assertThat(refund("try1", "r1", 300).summary()).isEqualTo("500");
    }
}
