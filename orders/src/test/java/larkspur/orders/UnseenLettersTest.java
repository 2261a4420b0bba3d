package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import larkspur.events.OrderEvent.FollowUpParked;
import larkspur.events.OrderRef;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.SeenLetters;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Verb;
import larkspur.spi.Message;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.Test;

/** An operator's command meets a dead letter that it, or an earlier command, was not about. */
class UnseenLettersTest {
    private final RulesBench bench = new RulesBench(1, 100);

    @Test
    void aDismissalBehindAnotherIsAnsweredOnlyOnceItsOwnLetterIsGone() {
        Request request =
                dismissal(refuseReleaseWhileADismissalWaits()).setActionKey(2).build();

        Reply reply = bench.ask(request.toBuilder());
        for (int notes = 0; notes < 2 && reply.getRefusal() == Refusal.NOT_NOTED; notes++) {
            request = bench.intakeRules.followUp(request, reply).orElseThrow();
            bench.takeNotes();
            reply = bench.ask(request.toBuilder());
        }

        assertThat(reply.hasOrder()).isTrue();
        assertThat(bench.ask(Request.newBuilder().setReadBacklog(true))
                        .getBacklog()
                        .getDeadLetters())
                .isZero();
    }

    @Test
    void aJobDoesNotCountAnEarlierDismissalAsItsOwn() {
        refuseReleaseWhileADismissalWaits();

        assertThat(runJob(Verb.DISMISS, ""))
                .extracting(Job::getDone, Job::getRefused)
                .containsExactly(0L, 2L);
    }

    @Test
    void aRefusalThatHasCrossedAReplayCannotBeDismissed() {
        Order order = refuseCapture();
        bench.decide(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        announceParked(bench.payment, order, Step.PAYMENT, Reason.PROVIDER_REFUSED);

        assertThat(bench.decide(dismissal(order)).getRefusal()).isEqualTo(Refusal.NOT_DISMISSIBLE);
        bench.payment.answer("captured");
        assertThat(bench.read(order).getCharge()).isEqualTo(Charge.CHARGED);
    }

    @Test
    void onlyAJobThatTakesPaymentsLetterReplaysAFailedCapture() {
        Order order = refuseCapture();
        announceParked(bench.shipping, order, Step.SHIPPING, Reason.PROCESSING_ERROR);

        assertThat(runJob(Verb.REPLAY, "shipping").getRefused()).isOne();
        assertThat(bench.payment.calls).isEmpty();

        assertThat(runJob(Verb.REPLAY, "payment").getDone()).isOne();
        assertThat(bench.payment.calls).map(RulesBench.Sent::operation).containsExactly("capture");
    }

    @Test
    void anOperatorsReplayOfAnotherLetterDoesNotUseUpTheOneThatNeedsNoOperator() {
        Order order = bench.place("key");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(bench.wallMillis + 60_000));
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        announceParked(bench.shipping, order, Step.SHIPPING, Reason.PROCESSING_ERROR);
        bench.decide(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        bench.wallMillis += 60_000;

        bench.payment.answer("no_hold");
        assertThat(bench.read(order).getCharge()).isEqualTo(Charge.CHARGING);

        Stream.of("no_hold", "nothing", "authorized", "no_hold").forEach(bench.payment::answer);
        assertThat(bench.read(order).getCharge()).isEqualTo(Charge.FAILED);
    }

    @Test
    void aReleaseThatAReplayHasSentAgainCannotBeDismissed() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("undeliverable");
        announceParked(bench.stock, order, Step.STOCK, Reason.PROCESSING_ERROR);
        bench.stock.refuse("400");
        bench.decide(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        bench.deliverAll();
        assertThat(bench.stock.calls).map(RulesBench.Sent::operation).containsExactly("release");

        assertThat(bench.decide(dismissal(order)).getRefusal()).isEqualTo(Refusal.NOT_DISMISSIBLE);

        bench.stock.refuse("400");
        bench.deliverAll();
        assertThat(bench.decide(dismissal(order)).hasOrder()).isTrue();
    }

    @Test
    void aCommandThatNamesItsLettersActsOnNoOther() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("undeliverable");
        bench.payment.refuse("400");
        bench.deliverAll();
        SeenLetters seen = lettersOf(order);
        bench.stock.refuse("400");
        bench.deliverAll();

        for (Request.Builder command : List.of(dismissal(order), replay(order))) {
            assertThat(bench.decide(command.setSeenLetters(seen)).getRefusal()).isEqualTo(Refusal.UNSEEN_LETTER);
        }

        assertThat(lettersOf(order).getNumbersList()).hasSize(2);
        assertThat(bench.decide(dismissal(order).setSeenLetters(lettersOf(order)))
                        .hasOrder())
                .isTrue();
        assertThat(lettersOf(order).getNumbersList()).isEmpty();
    }

    @Test
    void aLetterThatHasComeToStandForAFailedCaptureIsNotTheOneThatWasSeen() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        announceParked(bench.payment, order, Step.PAYMENT, Reason.PROCESSING_ERROR);
        SeenLetters seen = lettersOf(order);
        bench.payment.refuse("400");
        bench.deliverAll();

        assertThat(bench.decide(replay(order).setSeenLetters(seen)).getRefusal())
                .isEqualTo(Refusal.UNSEEN_LETTER);
        assertThat(bench.payment.calls).isEmpty();
    }

    @Test
    void aReplayWithANewCardIsAnsweredOnceItsChargeIsParked() {
        Order order = refuseCapture();
        Request request =
                replay(order).setPaymentToken("tok_new").setActionKey(1).build();
        assertThat(bench.ask(request.toBuilder()).getRefusal()).isEqualTo(Refusal.NOT_NOTED);

        announceParked(bench.payment, order, Step.PAYMENT, Reason.PROCESSING_ERROR);

        assertThat(bench.ask(request.toBuilder()).getOrder().getCharge()).isEqualTo(Charge.CHARGING);
    }

    private SeenLetters lettersOf(Order order) {
        Reply page = bench.ask(Request.newBuilder()
                .setReadDeadLetters(ListDeadLetters.newBuilder().setOrder(RulesBench.nameOf(order))));
        return SeenLetters.newBuilder()
                .addAllNumbers(page.getDeadLetters().getDeadLettersList().stream()
                        .map(DeadLetter::getNumber)
                        .toList())
                .build();
    }

    private static Request.Builder replay(Order order) {
        return Request.newBuilder().setReplay(RulesBench.nameOf(order));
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

    private Order refuseReleaseWhileADismissalWaits() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("undeliverable");
        bench.payment.refuse("400");
        bench.deliverAll();
        assertThat(bench.ask(dismissal(order)).getRefusal()).isEqualTo(Refusal.NOT_NOTED);
        bench.stock.refuse("400");
        bench.deliverAll();
        return order;
    }

    private void announceParked(RulesBench.Place place, Order order, Step step, Reason reason) {
        OrderRef ref = OrderRef.parse(order.getCustomer(), order.getId()).orElseThrow();
        place.publish(new Message(place.subject(ref.key()), 0, new FollowUpParked(step, reason, "400")));
        bench.deliverAll();
    }

    private Job runJob(Verb verb, String service) {
        Request.Builder start = Request.newBuilder()
                .setStartJob(StartJob.newBuilder()
                        .setId("job" + service)
                        .setVerb(verb)
                        .setFilter(DeadLetterFilter.newBuilder().setService(service)));
        bench.ask(start);
        bench.upkeep();
        bench.takeNotes();
        bench.upkeep();
        return bench.ask(start).getJobs().getJobs(0);
    }

    private static Request.Builder dismissal(Order order) {
        return Request.newBuilder().setDismiss(RulesBench.nameOf(order));
    }
}
