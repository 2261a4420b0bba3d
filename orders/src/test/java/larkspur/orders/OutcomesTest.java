package larkspur.orders;

import static larkspur.orders.RulesBench.nameOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Checkout;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.orders.HistoryEntries;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedEvent.Kind;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderAction;
import larkspur.intake.v1.PassWait;
import larkspur.intake.v1.ReadFeed;
import larkspur.intake.v1.Request;
import larkspur.orders.RulesBench.Sent;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an order, its letters and its events say has happened. */
class OutcomesTest {
    private final RulesBench bench = new RulesBench(1, 100);

    @BeforeEach
    void turnTheFeedOn() {
        FeedOutbox.turn(bench.intake, FeedMode.ON);
    }

    @Test
    void aCancelledPreOrderReleasesNoHold() {
        Order order = place(basket -> basket.addWaits(waitBefore(Step.PAYMENT)));

        bench.decide(Request.newBuilder().setCancel(nameOf(order)));

        assertThat(events())
                .extracting(FeedEvent::getKind)
                .containsExactly(Kind.ORDER_PLACED, Kind.WAIT_OPENED, Kind.ORDER_CANCELLED);
    }

    @Test
    void norDoesAnOrderThatIsCancelledAfterItsCardWasDeclined() {
        Order order = checkOut();

        bench.decide(Request.newBuilder().setCancel(nameOf(order)));

        assertThat(events()).extracting(FeedEvent::getKind).endsWith(Kind.ORDER_CANCELLED);
        assertThat(bench.read(order).getHistoryList())
                .extracting(HistoryEntries::outcomeOf)
                .containsExactly(Outcome.CANCELLED);
    }

    @Test
    void theFeedTellsOfATrackingNumberThatComesWithTheDispatch() {
        bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer(Verdict.newBuilder().setResult("booked").setAwaits("dispatch"));
        bench.payment.answer("captured");

        bench.shipping.answer(Verdict.newBuilder().setResult("dispatched").setReceipt("JD01"));

        assertThat(events().getLast().getTrackingNumber()).isEqualTo("JD01");
    }

    @Test
    void aNewCardHasItsAuthor() {
        Order order = checkOut();

        bench.ask(Request.newBuilder()
                .setReplaceCard(nameOf(order))
                .setActionKey(1)
                .setPaymentToken("tok_2")
                .setByOperator(true)
                .setBy("staff:pam"));

        assertThat(bench.read(order).getActionsList())
                .extracting(OrderAction::getBy)
                .containsExactly("staff:pam");
        assertThat(bench.read(order).getWaits(0).getEnd().getBy()).isEqualTo("staff:pam");
        assertThat(events().getLast().getWait().getEnd().getBy()).isEqualTo("staff:pam");
        assertThat(bench.ask(Request.newBuilder().setReadActions(10))
                        .getActions()
                        .getActionsList())
                .extracting(Action::getBy)
                .containsExactly("staff:pam");
    }

    @Test
    void theLetterOfANoteGoesWhenTheNoteIsStored() {
        passWithANoteThatIsTurnedDown();

        bench.takeNotes();

        assertThat(letters()).isEmpty();
    }

    @Test
    void theLetterOfANoteGivesWayToThatOfARefusedCapture() {
        Sent note = passWithANoteThatIsTurnedDown();
        bench.elapsedMillis += 2000;
        bench.upkeep();

        bench.shipping.takeNotes();
        bench.intake.redelivered.forEach(bench.intake::hear);
        turnDown(note);
        bench.payment.calls.removeFirst();

        bench.payment.refuse("no such account");
        bench.deliverAll();

        assertThat(letters()).extracting(DeadLetter::getReason).containsExactly(Reason.PROVIDER_REFUSED);
    }

    private Sent passWithANoteThatIsTurnedDown() {
        Order order = place(basket -> basket.addWaits(waitBefore(Step.DONE)));
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.ask(Request.newBuilder()
                .setPassWait(PassWait.newBuilder().setOrder(nameOf(order)).setName("gate")));
        bench.deliverAll();
        Sent note = bench.payment.notes().getFirst();
        turnDown(note);
        return note;
    }

    private void turnDown(Sent note) {
        bench.payment.caller().onInsisting(bench.payment, note.subject(), note.call(), "400", Duration.ofMinutes(1));
        bench.deliverAll();
        assertThat(letters()).hasSize(1);
    }

    private Order checkOut() {
        Order order = place(
                basket -> basket.setCheckout(Checkout.newBuilder().setTries(2).setTimeoutMillis(60_000)));
        bench.payment.answer("declined");
        return order;
    }

    private Order place(Consumer<Basket.Builder> change) {
        return bench.ask(RulesBench.placing("key", change)).getOrder();
    }

    private static WaitTerms.Builder waitBefore(Step step) {
        return WaitTerms.newBuilder().setName("gate").setBefore(step).setTimeoutMillis(3_600_000);
    }

    private List<FeedEvent> events() {
        return FeedOutbox.read(bench.intake, ReadFeed.getDefaultInstance()).getEventsList();
    }

    private List<DeadLetter> letters() {
        return bench.ask(Request.newBuilder()
                        .setReadDeadLetters(ListDeadLetters.newBuilder().setLimit(10)))
                .getDeadLetters()
                .getDeadLettersList();
    }
}
