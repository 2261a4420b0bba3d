package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import larkspur.events.CallRequest;
import larkspur.events.Decision;
import larkspur.events.OrderEvent.ShipmentCancelled;
import larkspur.events.OrderWork;
import larkspur.intake.orders.HistoryEntries;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PendingChange;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.orders.RulesBench.Sent;
import larkspur.spi.CallKey;
import larkspur.spi.Subject;
import larkspur.spi.v1.Envelope;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancellation or a dismissal shows as pending, and is answered and carried out only once a provider has a note of it. */
class NotesTest {
    private final RulesBench bench = new RulesBench(1, 1000);

    @Test
    void aDismissalWaitsForPaymentsNote() {
        Order failed = bench.failCapture();

        assertThat(bench.ask(dismiss(failed)).getRefusal()).isEqualTo(Refusal.NOT_NOTED);
        bench.deliverAll();
        assertThat(bench.shipping.calls).isEmpty();
        assertThat(bench.payment.calls)
                .map(sent -> CallRequest.in(sent.call()).reason())
                .containsExactly(Decision.DISMISSED);
        assertThat(bench.read(failed)).isEqualTo(awaiting(failed, PendingChange.Kind.DISMISSAL));
        assertThat(deadLetters()).isOne();

        bench.payment.takeNotes();
        assertThat(HistoryEntries.outcomeOf(bench.read(failed).getHistoryList().getLast()))
                .isEqualTo(HistoryEntry.Outcome.DISMISSED);
        assertThat(deadLetters()).isZero();
        assertThat(bench.payment.rows).isEmpty();
    }

    @Test
    void noReplayChargesAnOrderWhoseDismissalWaits() {
        Order failed = bench.failCapture();
        bench.ask(dismiss(failed));

        assertThat(bench.ask(replay(failed)).getRefusal()).isEqualTo(Refusal.NOT_NOTED);
        assertThat(bench.decide(replay(failed)).getOrder().getCharge()).isEqualTo(Charge.FAILED);
        assertThat(bench.payment.calls).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherProvidersNoteCancelsAnOrder(boolean payments) {
        Order stuck = stickAtStock("key");

        assertThat(bench.ask(cancel(stuck)).getRefusal()).isEqualTo(Refusal.NOT_NOTED);
        bench.deliverAll();
        assertThat(bench.read(stuck)).isEqualTo(awaiting(stuck, PendingChange.Kind.CANCELLATION));
        assertThat(bench.payment.calls).as("no real undo yet").isEqualTo(bench.payment.notes());

        (payments ? bench.payment : bench.shipping).takeNotes();
        assertThat(bench.read(stuck).getStatus()).isEqualTo(Status.CANCELLED);
        assertThat(bench.payment.calls).map(Sent::of).contains(stuck.getId() + "-authorize-try1");
    }

    @Test
    void aNoteNamesAnUnusedKeyAndTheClientsKey() {
        bench.place("key");
        bench.deliverAll();
        CallRequest first = CallRequest.in(bench.payment.calls.getFirst().call());
        bench.payment.abandon(false);
        Order stuck = bench.place("key");

        bench.ask(cancel(stuck));
        bench.deliverAll();

        Sent note = bench.payment.calls.getFirst();
        assertThat(note.of()).isEqualTo(stuck.getId() + "-authorize-unused-try1");
        assertThat(first.keyDigest()).hasSize(14);
        assertThat(List.of(note, bench.shipping.calls.getFirst()))
                .allMatch(sent -> CallRequest.in(sent.call()).keyDigest().equals(first.keyDigest()));
    }

    @Test
    void aNoteNeedsBothFencesOnlyIfItsOrderMayBeBooked() {
        Order unbooked = stickAtStock("unbooked");
        Order booking = bench.place("booking");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.abandon(true);

        bench.ask(cancel(unbooked));
        bench.ask(cancel(booking));
        bench.deliverAll();

        assertThat(List.of(bench.payment, bench.shipping))
                .allSatisfy(step -> assertThat(step.calls)
                        .map(sent -> sent.call().needsBothFences())
                        .containsExactly(false, true));
    }

    @Test
    void aRepeatWhileTheNoteIsAwaitedSendsNoOtherAndIsLoggedOnce() {
        Order stuck = stickAtStock("key");
        Request.Builder keyed = cancel(stuck).setActionKey(7);

        List<Reply> waiting = List.of(bench.ask(keyed), bench.ask(keyed), bench.ask(cancel(stuck)));
        bench.deliverAll();

        assertThat(waiting).map(Reply::getRefusal).containsOnly(Refusal.NOT_NOTED);
        assertThat(bench.payment.calls).hasSize(1);
        assertThat(bench.decide(keyed))
                .extracting(Reply::getRepeated, reply -> reply.getOrder().getStatus())
                .containsExactly(true, Status.CANCELLED);
        assertThat(bench.ask(Request.newBuilder().setReadActions(9))
                        .getActions()
                        .getActionsCount())
                .isOne();
    }

    @Test
    void aWishToCancelBarsAConfirmation() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        Sent book = bench.shipping.calls.removeFirst();
        bench.shipping
                .caller()
                .onVerdict(
                        bench.shipping,
                        book.subject(),
                        book.call(),
                        Verdict.newBuilder().setResult("booked").build());
        Envelope booked = bench.intake.waitingSenders().getFirst().remove();
        bench.intake.park(booked);

        bench.ask(cancel(order));
        bench.intake.hear(booked);
        bench.takeNotes();

        assertThat(bench.read(order).getStatus()).isEqualTo(Status.CANCELLED);
        assertThat(bench.shipping.calls).map(Sent::of).containsExactly(book.key());
        assertThat(bench.shipping.calls).allMatch(unbook -> unbook.call().needsBothFences());
        assertThat(bench.payment.calls).isEmpty();
    }

    @Test
    void aDismissalLeavesALetterThatCameWhileItWaited() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("undeliverable");
        bench.stock.refuse("400");
        bench.deliverAll();
        Request request = dismiss(order).build();
        Reply waiting = bench.ask(request.toBuilder());

        bench.payment.refuse("400");
        bench.takeNotes();
        Reply answer = bench.ask(bench.intakeRules.followUp(request, waiting).orElseThrow().toBuilder());

        assertThat(answer.hasOrder()).isTrue();
        bench.takeNotes();
        assertThat(deadLetters()).isOne();
        assertThat(bench.stock.rows).isEmpty();
    }

    @Test
    void aCancellationVoidsAKeyOfTheFirstReleaseThatIsInDoubt() {
        Order order = bench.place("key");
        bench.deliverAll();
        Sent sent = bench.payment.calls.removeFirst();
        String oldKey = order.getId() + "-authorize-62";
        bench.payment.calls.add(new Sent(sent.subject(), sent.call().withKey(new CallKey(0, oldKey))));
        bench.payment.abandon(true);

        bench.decide(cancel(order));

        assertThat(bench.payment.calls).map(Sent::of).containsExactly(oldKey);
    }

    @Test
    void aJobCountsOnlyNotedOrdersAndOneThatWaitsHoldsUpNoOther() {
        List<Order> orders = IntStream.range(0, 200)
                .mapToObj(index -> stickAtStock("key" + index))
                .toList();
        Request.Builder start = Request.newBuilder()
                .setStartJob(StartJob.newBuilder().setId("j").setVerb(Verb.CANCEL));
        bench.ask(start);
        assertThat(run(start)).extracting(Job::getState, Job::getDone).containsExactly(Job.State.RUNNING, 0L);

        Sent unanswered = bench.shipping.calls.removeFirst();
        bench.shipping.takeNotes();
        assertThat(run(start)).extracting(Job::getState, Job::getDone).containsExactly(Job.State.RUNNING, 199L);

        bench.shipping.calls.add(unanswered);
        bench.shipping.takeNotes();
        assertThat(run(start)).extracting(Job::getState, Job::getDone).containsExactly(Job.State.FINISHED, 200L);
        assertThat(orders).map(order -> bench.read(order).getStatus()).containsOnly(Status.CANCELLED);
    }

    @Test
    void aHoldWhoseVoidWasDismissedIsNotCalledReleased() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("out_of_stock");
        Subject subject = bench.payment.calls.getFirst().subject();
        bench.payment.refuse("400");
        bench.deliverAll();
        bench.decide(dismiss(order));

        // A cancellation that has crossed the rejection ends the order a second time.
        new OrderWork(bench.shipping, subject, 0).publish(new ShipmentCancelled());
        bench.deliverAll();

        assertThat(bench.read(order).getHold()).isEqualTo(Hold.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovingOrdersNoteAtTheWarehouseNeedsBothFencesOnlyOnceShippingHasBegun(boolean begun) {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        if (begun) {
            Sent reserve = bench.stock.calls.removeFirst();
            bench.stock
                    .caller()
                    .onVerdict(
                            bench.stock,
                            reserve.subject(),
                            reserve.call(),
                            Verdict.newBuilder().setResult("reserved").build());
            bench.shipping.hear(bench.shipping.waitingSenders().getFirst().remove());
        }

        bench.ask(cancel(order));
        bench.deliverAll();

        assertThat(bench.payment.notes())
                .map(sent -> sent.call().needsBothFences())
                .containsExactly(false);
        assertThat(bench.shipping.notes())
                .map(sent -> sent.call().needsBothFences())
                .containsExactly(begun);
    }

    private Job run(Request.Builder start) {
        for (int step = 0; step < 20; step++) {
            bench.upkeep();
        }
        bench.deliverAll();
        return bench.ask(start).getJobs().getJobs(0);
    }

    private Order stickAtStock(String key) {
        Order order = bench.place(key);
        bench.payment.answer("authorized");
        bench.stock.abandon(false);
        return bench.read(order);
    }

    private long deadLetters() {
        return bench.ask(Request.newBuilder().setReadBacklog(true)).getBacklog().getDeadLetters();
    }

    private static Request.Builder cancel(Order order) {
        return Request.newBuilder().setCancel(RulesBench.nameOf(order));
    }

    private static Request.Builder dismiss(Order order) {
        return Request.newBuilder().setDismiss(RulesBench.nameOf(order));
    }

    private static Request.Builder replay(Order order) {
        return Request.newBuilder().setReplay(RulesBench.nameOf(order));
    }

    private static Order awaiting(Order order, PendingChange.Kind kind) {
        return order.toBuilder()
                .setVersion(order.getVersion() + 1)
                .addPendingChanges(PendingChange.newBuilder().setKind(kind))
                .build();
    }
}
