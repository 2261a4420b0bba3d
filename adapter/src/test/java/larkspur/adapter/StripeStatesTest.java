package larkspur.adapter;

import static larkspur.adapter.FakeAccount.GOOD_CARD;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import larkspur.adapter.FakeAccount.Money;
import larkspur.adapter.FakeStripe.Fault;
import larkspur.adapter.TestAdapter.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.node.ObjectNode;

/** Every status that Stripe's objects may have, every field that they may lack, and what a shop can do to them by hand. */
class StripeStatesTest extends StripeFixture {
    @ParameterizedTest
    @CsvSource({
        "requires_capture, authorized, authorized",
        "succeeded, authorized, authorized",
        "requires_payment_method, declined, declined",
        "requires_action, declined, declined",
        "processing, 202, 202",
        "canceled, 400 not_executed, closed",
        "requires_confirmation, 202, closed",
        "a_future_status, 202, 202",
        ", 202, 202"
    })
    void aConfirmationEndsInAnyStatus(String status, String answer, String lookedUp) {
        stripe.account.onConfirmed(intent -> intent.put("status", status));

        assertThat(authorize().summary()).isEqualTo(answer);
        assertThat(adapter.closeKey("hold")).isEqualTo(lookedUp);
        stripe.failNext("confirm", Fault.LOST_ANSWER);
        adapter.post(
                "ord_2", "authorize", "lost", "'amount':1000,'currency':'USD','payment_token':'" + GOOD_CARD + "'");
        assertThat(adapter.closeKey("ord_2", "lost")).isEqualTo(lookedUp);
    }

    @ParameterizedTest
    @CsvSource({
        "requires_capture, captured, already_captured",
        "requires_payment_method, no_hold, voided",
        "canceled, no_hold, voided",
        "processing, 202, 202",
        "requires_action, 409, voided",
        "requires_confirmation, 409, voided",
        "a_future_status, 409, 400 not_executed",
        ", 409, 400 not_executed"
    })
    void aHoldIsInAnyStatusAtItsCaptureAndVoid(String status, String captured, String voided) {
        authorize();
        stripe.account.editIntents(intent -> intent.put("status", status));

        capture();
        assertThat(adapter.closeKey("capture")).isEqualTo(captured);
        assertThat(voidHold().summary()).isEqualTo(voided);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/latest_charge/payment_method_details/card/capture_before",
                "/latest_charge/payment_method_details/card",
                "/latest_charge/payment_method_details",
                "/latest_charge"
            })
    void aHoldWithoutItsEndIsGivenFourDaysAndCanBeVoided(String field) {
        stripe.account.onConfirmed(intent -> remove(intent, field));
        Instant earliest = Instant.now().minusSeconds(1).plus(Duration.ofDays(4));

        assertThat(Instant.parse(authorize().field("expires_at")))
                .isBetween(earliest, Instant.now().plus(Duration.ofDays(4)));
        assertThat(voidHold().summary()).isEqualTo("voided");
        assertThat(money()).isEqualTo(NONE);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1, Long.MAX_VALUE})
    void anEndThatIsNoTimeCountsAsMissing(long second) {
        stripe.account.onConfirmed(intent ->
                intent.withObject("/latest_charge/payment_method_details/card").put("capture_before", second));

        assertThat(Instant.parse(authorize().field("expires_at")))
                .isBetween(Instant.now().plus(Duration.ofDays(3)), Instant.now().plus(Duration.ofDays(4)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/metadata", "/metadata/larkspur_key", "/created", "/amount_received", "/customer"})
    void intentsThatLackAFieldStopNoOrder(String field) {
        stripe.account.addOtherIntents(1);
        authorize();
        stripe.account.editIntents(intent -> remove(intent, field));

        assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
        assertThat(capture().summary()).isEqualTo("captured");
        assertThat(refund("refund", "r1", 300).summary()).isEqualTo("refunded");
    }

    @Test
    void metadataThatPostgresCannotStoreStopsNoOrder() {
        stripe.account.addOtherIntents(1);
        stripe.account.editIntents(intent -> intent.withObject("metadata").put("larkspur_order", "a\u0000b"));

        assertThat(authorize().summary()).isEqualTo("authorized");
    }

    @Test
    void aHoldForLessThanTheTotalIsReleasedAndDeclined() {
        stripe.account.onConfirmed(intent -> intent.put("amount_capturable", 400));

        assertThat(authorize().field("decline_code")).isEqualTo("insufficient_funds");
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void aHoldThatIsCapturedWhileItsKeyIsBeingClosedIsNotDenied() {
        stripe.failNext("confirm", Fault.LATE_REQUEST);
        authorize();
        stripe.beforeNextEffect("cancel", () -> {
            stripe.deliverLate();
            stripe.account.captureByHand(1000);
        });

        assertThat(voidHold().summary()).isEqualTo("already_captured");
    }

    @ParameterizedTest
    @CsvSource({"1000, captured", "500, 400 not_executed", "1200, 400 not_executed"})
    void aCaptureByHandCountsOnlyIfItIsForTheTotal(long amount, String answer) {
        authorize();
        stripe.account.captureByHand(amount);

        assertThat(capture().summary()).isEqualTo(answer);
        assertThat(voidHold().summary()).isEqualTo("already_captured");
        assertThat(authorizeAt(adapter, "next", GOOD_CARD).summary()).isEqualTo("blocked");
    }

    @Test
    void aCaptureInDoubtDoesNotAdoptAPartialOne() {
        authorize();
        stripe.failNext("capture", Fault.LATE_REQUEST);
        capture();
        stripe.account.captureByHand(500);

        assertThat(adapter.closeKey("capture")).isEqualTo("closed");
        Reply next = adapter.post("capture", "next", "'of':'hold','amount':1000,'currency':'USD'");
        assertThat(next.summary()).isEqualTo("400 not_executed");
        assertThat(next.field("detail")).contains("captured for 500");
        assertThat(money()).isEqualTo(new Money(0, 500, 0));
    }

    /** The same amounts would otherwise pass for a capture by hand that was taken back, after which the card may be charged again. */
    @Test
    void theCaptureOfAnAmendedOrderStandsThoughAllOfItIsRefunded() {
        authorize();
        String capture = "'of':'hold','amended':true,'amount':600,'currency':'USD'";
        assertThat(adapter.post("capture", "capture", capture).summary()).isEqualTo("captured");
        assertThat(refund("refund", "ref_1", 600).summary()).isEqualTo("refunded");

        assertThat(money()).isEqualTo(new Money(0, 600, 600));
        assertThat(voidHold().summary()).isEqualTo("already_captured");
    }

    @Test
    void aPartialCaptureThatLeavesTheHoldOpenIsRefusedToo() {
        authorize();
        stripe.account.editIntents(intent -> intent.put("amount_received", 400).put("amount_capturable", 600));

        assertThat(capture().summary()).isEqualTo("400 not_executed");
        assertThat(voidHold().summary()).isEqualTo("already_captured");
    }

    @ParameterizedTest
    @CsvSource({"1000, true, captured", "500, true, closed", "1000, false, 409"})
    void anIntentWithoutItsAmountIsJudgedByItsCharge(long amount, boolean chargeHasIt, String outcome) {
        authorize();
        stripe.account.captureByHand(amount);
        stripe.account.editIntents(intent -> {
            intent.remove("amount_received");
            remove(intent, chargeHasIt ? "/nothing" : "/latest_charge/amount_captured");
        });

        capture();
        assertThat(adapter.closeKey("capture")).isEqualTo(outcome);
    }

    @Test
    void aPartialCaptureThatIsRefundedByHandMakesWayForANewHold() {
        authorize();
        stripe.account.captureByHand(500);
        stripe.account.refundByHand(500);

        assertThat(capture().summary()).isEqualTo("no_hold");
        assertThat(voidHold().summary()).isEqualTo("voided");
        assertThat(authorizeAt(adapter, "next", GOOD_CARD).summary()).isEqualTo("authorized");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAmendedOrdersWholeHoldThatIsCapturedAndRefundedByHandMakesWayToo(boolean capturesAgain) {
        String capture = "'of':'hold','amended':true,'amount':600,'currency':'USD'";
        authorize();
        stripe.account.captureByHand(1000);
        assertThat(adapter.post("capture", "first", capture).field("refusal_code"))
                .isEqualTo("captured_for_another_amount");
        stripe.account.refundByHand(1000);

        if (capturesAgain) {
            assertThat(adapter.post("capture", "second", capture).summary()).isEqualTo("no_hold");
        }
        assertThat(voidHold().summary()).isEqualTo("voided");
        assertThat(authorizeAt(adapter, "next", GOOD_CARD).summary()).isEqualTo("authorized");
    }

    @ParameterizedTest
    @CsvSource({"MGA, 50050", "USD, 49"})
    void aTotalThatStripeCannotCaptureIsRefusedAndItsHoldIsNotDenied(String currency, long total) {
        authorize(GOOD_CARD, 100_000, currency);

        Reply refusal = adapter.post(
                "capture",
                "capture",
                "'of':'hold','amended':true,'amount':%d,'currency':'%s'".formatted(total, currency));

        assertThat(refusal.field("refusal_code")).isEqualTo("unsupported_amount");
        assertThat(money().held()).isPositive();
        assertThat(adapter.get("adapter").body().path("abilities").toString()).contains("amount_step:MGA:100");
    }

    @Test
    void aFullChargeThatIsRefundedIsNeverMadeAgain() {
        authorize();
        capture();
        refund("refund", "r1", 1000);

        assertThat(voidHold().summary()).isEqualTo("already_captured");
    }

    @Test
    void aCaptureOfTooMuchCountsOnceTheExcessIsRefunded() {
        authorize();
        stripe.account.captureByHand(1200);
        stripe.account.refundByHand(200);

        assertThat(capture().summary()).isEqualTo("captured");
        refund("refund", "r1", 1000);
        assertThat(authorizeAt(adapter, "next", GOOD_CARD).summary()).isEqualTo("blocked");
    }

    @ParameterizedTest
    @CsvSource({
        "succeeded, refunded",
        "failed, not_refunded",
        "canceled, not_refunded",
        "pending, 202",
        "requires_action, 202",
        "a_future_status, 409",
        ", 409"
    })
    void aRefundHasAnyStatus(String status, String outcome) {
        authorize();
        capture();
        stripe.account.setRefunds(status);

        refund("try1", "r1", 300);
        assertThat(adapter.closeKey("try1")).isEqualTo(outcome);
        assertThat(stripe.count("refund")).isOne();
    }

    @Test
    void aRefundByHandForAnotherAmountDoesNotPassForTheOrders() {
        authorize();
        capture();
        stripe.account.refundByHand(30, "larkspur_refund", "r1");

        assertThat(refund("try1", "r1", 300).summary()).isEqualTo("409 not_executed");
    }

    @Test
    void refundsWithoutMetadataArePassedOver() {
        authorize();
        capture();
        stripe.account.refundByHand(100);
        stripe.account.editRefunds(refund -> refund.putNull("metadata"));

        assertThat(refund("try1", "r1", 300).summary()).isEqualTo("refunded");
        stripe.account.failRefunds();
        assertThat(returned()).containsExactly("r1");
    }

    @ParameterizedTest
    @CsvSource({
        "failed, refund.failed, true",
        "failed, charge.refund.updated, true",
        "canceled, refund.updated, true",
        "canceled, charge.refund.updated, true",
        "pending, refund.updated, false",
        "a_future_status, refund.updated, false"
    })
    void aPaidRefundThatFailsOrIsCancelledIsListed(String status, String event, boolean listed) {
        authorize();
        capture();
        refund("try1", "r1", 300);
        stripe.account.endRefunds(status, event);
        stripe.refuse("read", 500);

        assertThat(returned()).hasSize(listed ? 1 : 0);
    }

    private List<String> returned() {
        return adapter.get("returned-refunds").body().required("refunds").findValuesAsString("refund");
    }

    private static void remove(ObjectNode intent, String field) {
        JsonPointer path = JsonPointer.compile(field);
        ((ObjectNode) intent.at(path.head())).remove(path.last().getMatchingProperty());
    }
}
