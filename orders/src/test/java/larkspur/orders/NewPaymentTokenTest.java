package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.events.CallRequest;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.spi.Bytes;
import larkspur.spi.v1.Verdict;
import larkspur.step.v1.StepRow;
import org.junit.jupiter.api.Test;

/** A replay of a failed capture can bring a new payment token. */
class NewPaymentTokenTest {
    private final RulesBench bench = new RulesBench(1, 10);

    @Test
    void anOrderWhoseTokenAnEarlierReleaseDroppedIsPaidWithANewOne() {
        Order failed = bench.failCapture();
        bench.payment.rows.replaceAll((_, row) -> Bytes.decode(StepRow.parser(), row).toBuilder()
                .clearRequest()
                .clearConfirmed()
                .build()
                .toByteString());

        bench.ask(replay(failed, "tok_new"));
        bench.payment.answer("nothing");

        assertPaidWith("tok_new", failed);
    }

    @Test
    void anOrderWhoseCardWasDeclinedInTheRenewalIsPaidWithAnother() {
        Order failed = bench.failCapture();
        bench.ask(replay(failed, ""));
        bench.payment.answer("no_hold");
        bench.payment.answer("nothing");
        bench.payment.answer("declined");

        bench.ask(replay(failed, "tok_other"));
        bench.deliverAll();

        assertPaidWith("tok_other", failed);
    }

    @Test
    void theReplayIsAnsweredOnceTheChargeHasEndedAndItsRepeatsOnlyWait() {
        Order failed = refuseCapture();
        Request.Builder replay = replay(failed, "tok_new").setActionKey(7);
        Reply first = bench.ask(replay);
        Request.Builder waiting = bench.intakeRules.followUp(replay.build(), first).orElseThrow().toBuilder();
        assertThat(bench.ask(replay).getRefusal()).isEqualTo(Refusal.NOT_NOTED);
        assertThat(bench.ask(waiting).getRefusal()).isEqualTo(Refusal.NOT_NOTED);

        bench.payment.answer("voided");
        bench.payment.answer("declined");

        assertThat(bench.ask(waiting).getOrder().getCharge()).isEqualTo(Charge.FAILED);
        assertThat(bench.ask(replay).getOrder().getReplays()).isEqualTo(failed.getReplays() + 1);
    }

    @Test
    void aStuckOrderTakesNoNewToken() {
        Order order = bench.place("key");
        bench.payment.abandon(false);

        assertThat(bench.ask(replay(order, "tok_new")).getRefusal()).isEqualTo(Refusal.CAPTURE_NOT_FAILED);
    }

    @Test
    void theOldCardsHoldIsVoidedAndNotCapturedAgain() {
        Order failed = refuseCapture();

        bench.ask(replay(failed, "tok_new"));

        assertOldHoldIsVoided();
        assertPaidWith("tok_new", failed);
    }

    @Test
    void aNewTokenOutlastsTheParkingOfItsReplay() {
        Order failed = refuseCapture();
        bench.ask(replay(failed, "tok_new"));
        bench.payment.park(bench.payment.waitingSenders().getFirst().remove());
        bench.deliverAll();

        bench.ask(replay(failed, ""));

        assertOldHoldIsVoided();
        assertPaidWith("tok_new", failed);
    }

    @Test
    void aReplayFromBeforeTheConfirmationPaysForNoLaterHold() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.abandon(false);
        bench.ask(replay(order, ""));
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");

        bench.payment.answer("no_hold");

        assertThat(bench.read(order).getCharge()).isEqualTo(Charge.FAILED);
        assertThat(bench.payment.calls).isEmpty();
    }

    @Test
    void aChargeNeverShowsTheReferenceOfTheHoldThatWasReplaced() {
        Order order = bench.place("key");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setReceipt("old"));
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.payment.answer("no_hold");
        bench.ask(replay(order, "tok_new"));
        bench.payment.answer("nothing");
        RulesBench.Sent renewal = bench.payment.calls.removeFirst();
        bench.payment
                .caller()
                .onVerdict(
                        bench.payment,
                        renewal.subject(),
                        renewal.call(),
                        Verdict.newBuilder()
                                .setResult("authorized")
                                .setReceipt("new")
                                .build());
        bench.intake.park(bench.intake.waitingSenders().getFirst().remove());

        bench.payment.answer("captured");
        assertThat(bench.read(order).getPaymentReference()).isEmpty();

        bench.ask(replay(order, ""));
        bench.intake.hear(bench.intake.redelivered.remove());
        assertThat(bench.read(order).getPaymentReference()).isEqualTo("new");
    }

    @Test
    void aChargeKeepsItsReferenceWhileManyOtherEventsWaitForARetry() {
        Order order = bench.place("key");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setReceipt("old"));
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.payment.answer("no_hold");
        bench.ask(replay(order, "tok_new"));
        bench.payment.answer("nothing");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setReceipt("new"));

        bench.intake.saysRetryingInError = true;
        bench.payment.answer("captured");
        assertThat(bench.read(order).getPaymentReference()).isEqualTo("new");

        bench.intake.saysRetryingInError = false;
        bench.intake.hear(bench.intake.deferred.remove());
        assertThat(bench.read(order).getCharge()).isEqualTo(Charge.CHARGED);
        assertThat(bench.read(order).getPaymentReference()).isEqualTo("new");
    }

    private Order refuseCapture() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.payment.refuse("400");
        bench.deliverAll();
        return order;
    }

    private void assertOldHoldIsVoided() {
        bench.deliverAll();
        assertThat(bench.payment.calls).map(RulesBench.Sent::operation).containsExactly("void");
        bench.payment.answer("voided");
    }

    private void assertPaidWith(String token, Order order) {
        assertThat(CallRequest.in(bench.payment.calls.getFirst().call()))
                .extracting(CallRequest::paymentToken, CallRequest::amount, CallRequest::currency)
                .containsExactly(token, order.getTotal(), "USD");
        bench.payment.answer("authorized");
        bench.payment.answer("captured");
        assertThat(bench.read(order).getCharge()).isEqualTo(Charge.CHARGED);
        assertThat(bench.payment.calls).isEmpty();
    }

    private static Request.Builder replay(Order order, String token) {
        return Request.newBuilder().setReplay(RulesBench.nameOf(order)).setPaymentToken(token);
    }
}
