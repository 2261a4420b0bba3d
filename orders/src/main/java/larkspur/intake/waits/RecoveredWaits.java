package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.events.Decision;
import larkspur.events.Effect;
import larkspur.events.Operation;
import larkspur.events.OrderEvent.ShipmentBooked;
import larkspur.events.ShortLines;
import larkspur.events.v1.Step;
import larkspur.intake.orders.Activity;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.Ledger;
import larkspur.intake.v1.Pass;
import larkspur.intake.v1.Wait;
import larkspur.intake.v1.WaitList;
import larkspur.spi.Bytes;
import larkspur.spi.Message;
import larkspur.spi.v1.Verdict;

/** Brings an order's waits in line with the providers' records. */
public final class RecoveredWaits {
    private RecoveredWaits() {}

    /** Passes each wait that has a note. Any that a dropped ending had closed lies ahead again. */
    public static void takePasses(StoredOrder order, Ledger ledger) {
        Waits.change(
                order,
                wait -> wait.getState() == Wait.State.CLOSED,
                wait -> wait.setState(Wait.State.AHEAD).clearEnd());
        RecoveredAmendments.take(order, ledger);
        if (!order.state().hasWaits()) {
            keepNames(order, ledger);
        }
        ledger.made(Effect.RESERVATION)
                .filter(verdict -> tellsWhatItHolds(order, verdict))
                .ifPresent(verdict -> Shortages.reserved(order, isPartial(verdict) ? verdict.getCode() : ""));
        for (int place = 0; place < order.state().waits.getWaitsCount(); place++) {
            Wait wait = order.state().waits.getWaits(place);
            Optional<Verdict> note = ledger.note(Decision.PASSED, place);
            if (note.isPresent() && wait.getState() != Wait.State.PASSED) {
                Pass noted = Bytes.decode(Pass.parser(), note.get().getMemo()).toBuilder()
                        .clearAmendment()
                        .clearWait()
                        .build();
                // The memo lacks the caller's words, which the copy has if it knew of this very pass.
                Pass pass = wait.getEnd().getAt() == noted.getAt() ? wait.getEnd() : noted;
                Waits.change(
                        order,
                        wait::equals,
                        passed -> passed.setState(Wait.State.PASSED)
                                .setAwaitsNote(false)
                                .setEnd(pass));
            }
        }
        // The warehouse's adapter would have had both the booking and the note of a pass that amends it.
        boolean mayLackAmendment = ledger.made(Effect.BOOKING).isEmpty()
                && ledger.wasCaptureAsked()
                && Stream.of(Step.PAYMENT, Step.STOCK, Step.SHIPPING)
                        .anyMatch(gate -> Waits.holdsBack(order.state(), gate));
        if (ledger.wasCaptureAsked()) {
            passUnnoted(order, _ -> true);
        }
        RecoveredAmendments.takeUnnoted(order, ledger, mayLackAmendment || ledger.showsUnknownAmendment(order.state()));
    }

    /** So that the repeat of a pass gets its first answer, though the waits have been lost with the basket. */
    private static void keepNames(StoredOrder order, Ledger ledger) {
        List<String> names = ledger.notes(Decision.PASSED).stream()
                .map(note -> Bytes.decode(Pass.parser(), note.getMemo()).getWait())
                .filter(name -> !name.isEmpty())
                .distinct()
                .toList();
        Waits.changeList(order, list -> list.clearLostPasses().addAllLostPasses(names));
    }

    /** An adapter that was restored may have lost the note of a wait that the order has left. */
    private static void passUnnoted(StoredOrder order, Predicate<Wait> left) {
        Waits.change(
                order,
                left.and(wait -> wait.getState() != Wait.State.PASSED),
                wait -> wait.setState(Wait.State.PASSED).setAwaitsNote(false));
        order.change(Amendments::follow);
    }

    /** No goods are booked for an address that has been lost, or from a reservation whose units are unknown. */
    public static boolean canGoOn(StoredOrder order, Ledger ledger) {
        return ledger.standing(Effect.BOOKING).isPresent()
                || (!Baskets.lacksAddress(order.state().waits.getAmendment())
                        && ledger.made(Effect.RESERVATION).stream()
                                .allMatch(verdict -> tellsWhatItHolds(order, verdict)));
    }

    private static boolean tellsWhatItHolds(StoredOrder order, Verdict reservation) {
        return !isPartial(reservation) || ShortLines.tellOfAReservation(reservation.getCode(), order.basket());
    }

    private static boolean isPartial(Verdict reservation) {
        return Operation.Result.PARTLY_RESERVED.isIn(reservation);
    }

    /**
     * Puts an open order, which has reached its step, before the first of its waits that it has not left. A step whose waits have all been
     * passed may have been started, so it counts as such.
     */
    public static void findPlace(StoredOrder order, Ledger ledger) {
        if (!order.state().hasWaits()) {
            return;
        }
        Optional<Verdict> booking = ledger.standing(Effect.BOOKING);
        // If a restored adapter has lost the booking that the order waits with, its dispatch repeats that.
        ByteString lostBooking =
                ledger.made(Effect.BOOKING).isEmpty() ? order.state().waits.getBooking() : ByteString.EMPTY;
        Step gate = booking.isPresent() || !lostBooking.isEmpty() ? Step.DONE : order.state().step;
        passUnnoted(order, wait -> wait.getTerms().getBeforeValue() < gate.getNumber());
        boolean held = gate == Step.DONE || Waits.holdsBack(order.state(), gate);
        WaitList.Builder list = Waits.lastingPartOf(order.state().waits)
                .setReleasedBelow(gate.getNumber() + (held ? 0 : 1))
                .setBooking(lostBooking)
                .setPaymentToken(
                        held && gate == Step.PAYMENT ? order.state().waits.getPaymentToken() : "");
        booking.ifPresent(booked -> Waits.showBooking(order, booked.getReceipt(), order::applyUndated));
        booking.map(booked -> new ShipmentBooked(booked.getReceipt(), 0, ledger.bookingAwaitedDispatch()))
                .map(event -> new Message(order.subject(), order.state().replays.count(), event))
                .ifPresent(event -> list.setBooking(event.setAside().toByteString()));
        order.change(state -> state.waits = list.build());
    }

    /** Whether the order has done nothing but wait since the copy, so that no history can have shown it stuck. */
    public static boolean hasOnlyWaited(OrderState stored, OrderState recovered, Ledger ledger) {
        return Activity.of(stored) instanceof Activity.Waiting
                && stored.isHeldBack()
                && recovered.isHeldBack()
                && recovered.gate() == stored.gate()
                && (ledger.holdsMade() == 0 || !ledger.isHoldReleased())
                && !ledger.hasNote(Decision.STUCK)
                && !ledger.hasNoteFrom(Decision.RENEWAL, stored.replays.count());
    }

    /** Recovery has dropped all calls, so the notes that are still awaited are asked for again. */
    public static void resume(StoredOrder order) {
        Waits.changeList(order, WaitList.Builder::clearAskedBoth);
        Waits.proceed(order);
        for (int place = 0; place < order.state().waits.getWaitsCount(); place++) {
            if (order.state().waits.getWaits(place).getAwaitsNote()) {
                Passes.askForNote(order, place);
            }
        }
    }
}
