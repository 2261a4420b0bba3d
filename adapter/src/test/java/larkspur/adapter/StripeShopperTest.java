package larkspur.adapter;

import static larkspur.adapter.FakeAccount.GOOD_CARD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import larkspur.adapter.FakeStripe.Fault;
import larkspur.adapter.TestAdapter.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments whose shopper is there. */
class StripeShopperTest extends StripeFixture {
    private static final String CHALLENGED = "pm_authenticate";

    private int resumes;

    @Test
    void aGuestPassesAChallengeAndIsChargedOnce() {
        Reply asked = pay("hold", CHALLENGED);
        assertThat(asked.summary()).isEqualTo("action_required");
        assertThat(resume().summary()).isEqualTo("action_required");
        assertThat(money()).isEqualTo(NONE);

        stripe.account.answerChallenges(true);
        Reply resumed = resume();

        assertThat(resumed.summary()).isEqualTo("authorized");
        assertThat(resumed.field("payment_reference")).isEqualTo(asked.field("payment_reference"));
        assertThat(resumed.field("expires_at")).isNotEmpty();
        assertThat(pay("hold", CHALLENGED).summary()).isEqualTo("action_required");
        assertThat(capture().summary()).isEqualTo("captured");
        assertThat(money()).isEqualTo(CHARGED);
    }

    @Test
    void theReturnUrlIsKeptOnlyWhileItsCallIsInDoubtAndNotPastAnErasure() throws IOException {
        pay("hold", CHALLENGED);
        voidHold();
        assertThat(postgres.dump(databaseUrl)).doesNotContain("shop.example");

        stripe.failNext("confirm", Fault.LOST_ANSWER);
        pay("second", CHALLENGED);
        assertThat(postgres.dump(databaseUrl)).contains("shop.example");
        adapter.post("void", "erasure", "'of':'unused','reason':'erased'");
        assertThat(postgres.dump(databaseUrl)).doesNotContain("shop.example");
    }

    @Test
    void stripeGetsTheReturnUrlTheReferenceAndTheTransferGroup() {
        pay("hold", CHALLENGED);

        stripe.account.editIntents(intent -> assertThat(intent.toString())
                .contains(
                        "https://shop.example/back",
                        "\"larkspur_reference\":\"A-17\"",
                        "\"transfer_group\":\"sellers-3\""));
        assertThat(stripe.count("confirm")).isOne();
    }

    @Test
    void aGuestsCardThatStripeRefusesWithoutACodeIsDeclined() {
        stripe.refuse("create", 400);

        assertThat(pay("hold", "pm_good").field("decline_code")).isEqualTo("invalid_payment_method");
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void aGuestsCardPaysOnlyWhileItsShopperIsThere() {
        assertThat(authorizeAt(adapter, "absent", "pm_good").field("decline_code"))
                .isEqualTo("invalid_payment_token");
        assertThat(pay("hold", "pm_good").summary()).isEqualTo("authorized");
    }

    @Test
    void aFailedChallengeStandsUntilItsVoidWhichAlsoReleasesWhatTheBrowserHasConfirmedSince() {
        pay("hold", CHALLENGED);
        stripe.account.answerChallenges(false);
        assertThat(resume().field("decline_code")).isEqualTo("payment_intent_authentication_failure");
        stripe.account.confirmDeclinedIntents();

        assertThat(pay("early", GOOD_CARD).summary()).isEqualTo("blocked");
        assertThat(voidHold().summary()).isEqualTo("voided");
        assertThat(money()).isEqualTo(NONE);
        assertThat(pay("next", GOOD_CARD).summary()).isEqualTo("authorized");
        assertThat(money()).isEqualTo(HELD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoidEndsAChallengeEvenIfItIsPassedAtThatMoment(boolean justBefore) {
        pay("hold", CHALLENGED);
        if (justBefore) {
            stripe.beforeNextEffect("cancel", () -> stripe.account.answerChallenges(true));
        }
        assertThat(voidHold().summary()).isEqualTo("voided");
        stripe.account.answerChallenges(true);

        assertThat(resume().summary()).isEqualTo("declined");
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void aPaymentThatConfirmsLaterWaitsAsAChallengeDoes() {
        assertThat(pay("hold", "cus_1/pm_processing").summary()).isEqualTo("action_required");
        stripe.account.finishProcessing();
        assertThat(resume().summary()).isEqualTo("authorized");
    }

    @Test
    void aChallengeWhoseAnswerWasLostIsFoundByALookUp() {
        stripe.failNext("confirm", Fault.LOST_ANSWER);
        assertThat(pay("hold", CHALLENGED).status()).isEqualTo(500);
        assertThat(adapter.closeKey("hold")).isEqualTo("action_required");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChallengeThatARestoredDatabaseHasLostIsFoundIfItWasPassedAndOtherwiseEnded(boolean passed) throws Exception {
        assertThat(adapter.health()).isEqualTo(200);
        postgres.dump(databaseUrl);
        pay("hold", CHALLENGED);
        stripe.account.answerChallenges(passed);
        postgres.restore(databaseUrl);

        assertThat(resume().summary()).isEqualTo(passed ? "authorized" : "declined");
        stripe.account.confirmDeclinedIntents();
        assertThat(money()).isEqualTo(passed ? HELD : NONE);
    }

    private Reply pay(String key, String token) {
        return adapter.post(
                "authorize",
                key,
                "'amount':1000,'currency':'USD','interactive':true,'return_url':'https://shop.example/back','reference':'A-17',"
                        + "'metadata':{'transfer_group':'sellers-3'},'payment_token':'" + token + "'");
    }

    private Reply resume() {
        resumes++;
        return adapter.post("resume", "resume" + resumes, "'of':'hold'");
    }
}
