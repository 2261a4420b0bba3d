package larkspur.intake.orders;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import larkspur.events.OrderEvent.OrderCancelled;
import larkspur.events.OrderEvent.Replayed;
import larkspur.events.OrderWork;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;

/** An operator's replay, cancellation or dismissal of one order. All are decided here, one at a time, so they can't race. */
public final class Interventions {
    private Interventions() {}

    /**
     * Returns why not, or nothing if it is done.
     *
     * @param askedIn the store's incarnation in which the operator asked, which for a job may be an earlier one
     */
    public static Optional<Refusal> apply(Verb verb, StoredOrder order, int askedIn) {
        if (Reconciler.holdsUp(verb, order)) {
            return Optional.of(Refusal.NOT_RECONCILED);
        }
        return switch (verb) {
            case REPLAY -> {
                Replays.replay(order, askedIn);
                yield Optional.empty();
            }
            case CANCEL -> cancelStuck(order);
            case DISMISS -> dismissRefused(order);
            case STOP, UNRECOGNIZED -> throw new IllegalArgumentException(verb + " is nothing to do to an order");
        };
    }

    private static Optional<Refusal> dismissRefused(StoredOrder order) {
        List<OrderRow.Letter> letters = order.state().letters;
        if (!order.state().isFinal()
                || letters.isEmpty()
                || letters.stream().anyMatch(letter -> letter.getReason() != Reason.PROVIDER_REFUSED)) {
            return Optional.of(Refusal.NOT_DISMISSIBLE);
        }
        order.change(state -> {
            DeadLetters.removeAll(order, state);
            // After any other step's dismissal the void is still to come.
            if (letters.stream().anyMatch(letter -> letter.getStep() == Step.PAYMENT)) {
                state.dismissed = true;
                state.hold = state.hold == Hold.HELD ? Hold.UNKNOWN : state.hold;
            }
        });
        letters.forEach(
                letter -> order.publish(new Replayed(letter.getStep(), Replayed.Scope.DISMISS, OptionalLong.empty())));
        return Optional.empty();
    }

    private static Optional<Refusal> cancelStuck(StoredOrder order) {
        if (order.state().status != Status.STUCK) {
            return Optional.of(Refusal.NOT_STUCK);
        }
        // A capture has been sent for it, so only a replay can bring the order up to date.
        if (order.state().unverified && !order.state().isKnownUncharged()) {
            return Optional.of(Refusal.NOT_RECONCILED);
        }
        if (order.state().mayHaveBeenRejected()) {
            return Optional.of(Refusal.TURNED_DOWN);
        }
        if (order.state().foundEnding == OrderRow.Ending.SHIPMENT_BOOKED && !isBeyondReplay(order)) {
            return Optional.of(Refusal.BOOKED);
        }
        cancel(order);
        return Optional.empty();
    }

    /** A replay since the cold start has failed for a reason that may never pass, such as a card that can't be authorized again. */
    private static boolean isBeyondReplay(StoredOrder order) {
        OrderState state = order.state();
        return state.replayAskedIn == order.tx().incarnation()
                && (state.reason == Reason.PROCESSING_ERROR || state.isRenewing());
    }

    /** No step may be making a forward call for the order. */
    static void cancel(StoredOrder order) {
        callOff(order, state -> {
            History.add(state, state.step, Outcome.CANCELLED, order.age());
            state.status = Status.CANCELLED;
            state.reason = Reason.NO_REASON;
        });
    }

    /** Ends the order in the given way, and has every step undo its work. */
    static void callOff(StoredOrder order, Consumer<OrderState> ending) {
        OrderWork work = order.work();
        order.tx().takeParked(order.ref().key());
        order.change(state -> {
            DeadLetters.removeAll(order, state);
            if (state.unverified) {
                // A forgotten replay may have made a hold.
                state.hold = Hold.UNKNOWN;
            }
            ending.accept(state);
        });
        work.publish(new OrderCancelled(order.state().status == Status.REJECTED));
    }
}
