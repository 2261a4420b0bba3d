package larkspur.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.adapter.FakeAccount.GOOD_CARD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import larkspur.adapter.TestAdapter.Reply;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every error that Stripe may give. Nodes read 429, 500, 503 and an authorization's 409 as an outage, so no fault of one order may get those. */
class StripeErrorsTest extends StripeFixture {
    private static final String CARD = "'amount':1000,'currency':'USD','payment_token':'" + GOOD_CARD + "'";

    /** The codes are those of the library's version of the API. */
    @ParameterizedTest
    @ValueSource(strings = {"create", "confirm"})
    void onlyTheCodesOfTheAccountAndOfRateLimitsReadAsAnOutage(String step) throws IOException {
        authorize();
        List<String> codes;
        try (InputStream file = getClass().getResourceAsStream("/stripe-error-codes.txt")) {
            codes = new String(file.readAllBytes(), UTF_8).lines().toList();
        }

        Map<String, List<String>> byAnswer = codes.stream().collect(Collectors.groupingBy(code -> {
            stripe.refuse(step, FakeAccount.error(400, "code", code));
            return adapter.post("ord_" + code, "authorize", code, CARD).summary();
        }));

        assertThat(byAnswer.remove("429 not_executed")).containsExactly("lock_timeout", "rate_limit");
        assertThat(byAnswer.remove(step.equals("create") ? "503 not_executed" : "500"))
                .containsExactly(
                        "api_key_expired",
                        "idempotency_key_in_use",
                        "platform_api_key_expired",
                        "secret_key_required",
                        "testmode_charges_only",
                        "tls_version_unsupported");
        assertThat(byAnswer).containsOnlyKeys("declined", "400 not_executed");
        assertThat(stripe.account.holdsEverMade()).isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "402, type, card_error, declined",
        "400, type, card_error, declined",
        "402, code, a_future_code, declined",
        "400, code, card_decline_rate_limit_exceeded, declined",
        "429, code, card_decline_rate_limit_exceeded, declined",
        "400, code, amount_too_small, declined",
        "400, param, amount, declined",
        "400, param, currency, declined",
        "400, param, customer, declined",
        "404, param, payment_method, declined",
        "400, param, metadata[larkspur_customer], 400 not_executed",
        "400, code, a_future_code, 400 not_executed",
        "400, type, a_future_type, 400 not_executed",
        "400, type, idempotency_error, 400 not_executed",
        "402, type, invalid_request_error, 400 not_executed",
        "403, code, account_invalid, 400 not_executed",
        "404, code, resource_missing, 400 not_executed",
        "409, type, invalid_request_error, 400 not_executed",
        "422, type, invalid_request_error, 400 not_executed"
    })
    void aRefusalOfOneOrderDeclinesItOrParksIt(int status, String field, String value, String answer) {
        for (String step : List.of("create", "confirm")) {
            stripe.refuse(step, FakeAccount.error(status, field, value));
            assertThat(authorizeAt(adapter, step, GOOD_CARD).summary()).as(step).isEqualTo(answer);
            stripe.heal();
        }

        assertThat(adapter.health()).isEqualTo(200);
        assertThat(authorizeAt(adapter, "replay", GOOD_CARD).summary()).isEqualTo("authorized");
        assertThat(money()).isEqualTo(HELD);
    }

    @ParameterizedTest
    @CsvSource({
        "401, type, invalid_request_error",
        "403, message, The key does not have the required permissions",
        "400, type, api_error",
        "408, type, invalid_request_error",
        "424, type, invalid_request_error",
        "500, type, api_error",
        "503, code, card_declined"
    })
    void aFaultOfStripeOrTheAccountDecidesNothing(int status, String field, String value) {
        stripe.refuse("create", FakeAccount.error(status, field, value));
        assertThat(authorize().summary()).isEqualTo("503 not_executed");
        stripe.heal();
        stripe.refuse("confirm", FakeAccount.error(status, field, value));
        assertThat(authorize().summary()).isEqualTo("500");
        stripe.heal();

        assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
        assertThat(money()).isEqualTo(HELD);
    }

    @ParameterizedTest
    @CsvSource({"403, <html>Forbidden</html>", "200, <html>Hello</html>", "400, {}", "200, {}", "404, ''"})
    void anAnswerThatIsNotStripesDecidesNothing(int status, String body) {
        stripe.refuse("confirm", HttpResponse.of(status, "text/html", body.getBytes(UTF_8)));
        assertThat(authorize().summary()).isIn("500", "202");
        stripe.heal();

        assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
    }

    @Test
    void aConfirmationThatAProxySentTwiceKeepsItsHold() {
        stripe.beforeNextEffect("confirm", () -> stripe.account.execute("confirm", "pi_0", Map.of()));

        assertThat(authorize().summary()).isEqualTo("authorized");
    }

    @Test
    void aRateLimitAfterTheConfirmationDoesNotFreeItsKey() {
        stripe.beforeNextEffect("confirm", () -> {
            stripe.account.execute("confirm", "pi_0", Map.of());
            stripe.failNext("read", FakeStripe.Fault.RATE_LIMIT);
        });

        assertThat(authorize().summary()).isEqualTo("500");
        assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
    }

    @ParameterizedTest
    @CsvSource({"403, 400 not_executed", "400, 400 not_executed", "500, 503 not_executed"})
    void aCardThatCannotBeReadIsNotDeclined(int status, String answer) {
        stripe.refuse("create", 400);
        stripe.refuse("card", status);

        assertThat(authorize().summary()).isEqualTo(answer);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 403, 404})
    void anIntentThatCannotBeReadIsNoOutage(int status) {
        stripe.failNext("confirm", FakeStripe.Fault.LOST_ANSWER);
        authorize();
        stripe.refuse("read", status);

        assertThat(adapter.closeKey("hold")).isEqualTo("202");
        assertThat(voidHold().summary()).isEqualTo("409 not_executed");
        assertThat(adapter.post("ord_2", "authorize", "other", CARD).summary()).isEqualTo("authorized");
    }

    @ParameterizedTest
    @ValueSource(ints = {404, 500})
    void aLatestIntentThatCannotBeReadStopsNoNewProcess(int status) {
        authorize();
        adapter.post("ord_2", "authorize", "latest", CARD);
        stripe.failNext("read", FakeAccount.error(status));

        try (var restarted = adapterWith(FakeStripe.KEY)) {
            assertThat(restarted.post("ord_3", "authorize", "next", CARD).summary())
                    .isEqualTo("authorized");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "400, capture_charge_authorization_expired, no_hold",
        "400, charge_expired_for_capture, no_hold",
        "400, capture_unauthorized_payment, 409",
        "400, charge_already_captured, 409",
        "402, processing_error, 409",
        "404, resource_missing, 409",
        "409, a_future_code, 409",
        "400, lock_timeout, 429 not_executed"
    })
    void aRefusedCaptureOfAStandingHoldIsNeverCaptured(int status, String code, String outcome) {
        authorize();
        stripe.refuse("capture", FakeAccount.error(status, "code", code));

        Reply first = capture();
        assertThat(first.status() == 500 ? adapter.closeKey("capture") : first.summary())
                .isEqualTo(outcome);
        assertThat(voidHold().summary()).isEqualTo("voided");
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 402, 403, 404, 409})
    void aVoidThatStripeTurnsDownIsParkedAtOnceAndCanBeReplayed(int status) {
        authorize();
        stripe.refuse("cancel", status);

        Reply refused = voidHold();
        assertThat(List.of(refused.summary(), refused.field("refusal_code")))
                .containsExactly("400 not_executed", "intent_not_cancelable");
        stripe.heal();
        assertThat(voidHold().summary()).isEqualTo("voided");
    }

    @ParameterizedTest
    @CsvSource({
        "400, charge_disputed, not_refunded",
        "400, refund_disputed_payment, not_refunded",
        "400, charge_already_refunded, not_refunded",
        "400, charge_not_refundable, not_refunded",
        "400, balance_insufficient, not_refunded",
        "402, a_future_code, not_refunded",
        "400, testmode_charges_only, 409",
        "400, idempotency_key_in_use, 409",
        "403, account_invalid, 409",
        "404, resource_missing, 409",
        "424, a_future_code, 409",
        "400, lock_timeout, 429 not_executed"
    })
    void aRefusedRefundFailsOnlyIfItsOwnRequestWasTurnedDown(int status, String code, String outcome) {
        authorize();
        capture();
        stripe.refuse("refund", FakeAccount.error(status, "code", code));

        Reply first = refund("try1", "r1", 300);
        assertThat(first.status() == 500 ? adapter.closeKey("try1") : first.summary())
                .isEqualTo(outcome);
        assertThat(money()).isEqualTo(CHARGED);
    }

    @Test
    void aSmallRefundThatIsTurnedDownFailsThoughTheNextRequestIsThrottled() {
        authorize();
        capture();
        stripe.account.refundByHand(900);
        stripe.beforeNextAnswer("refund", () -> stripe.failNext("refunds", FakeStripe.Fault.RATE_LIMIT));
        assertThat(refund("try1", "r1", 300).summary()).isEqualTo("429 not_executed");

        try (var other = adapterWith(FakeStripe.KEY)) {
            assertThat(other.post("refund", "try1", "'refund':'r1','amount':300,'currency':'USD'")
                            .summary())
                    .isEqualTo("not_refunded");
        }
        assertThat(stripe.count("refund")).isOne();
    }
}
