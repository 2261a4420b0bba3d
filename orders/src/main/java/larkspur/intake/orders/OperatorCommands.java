package larkspur.intake.orders;

import java.util.List;
import java.util.Optional;
import larkspur.events.Decision;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;

/** A replay, cancellation or dismissal of one order. All are decided here, one at a time, so they can't race. */
public final class OperatorCommands {
    private OperatorCommands() {}

    /**
     * Returns why not, or nothing if it is accepted. A cancellation or a dismissal is done only once the order no longer {@linkplain
     * StoredOrder#awaitsNote awaits a note}.
     *
     * @param paymentToken for a replay: a new one, or ""
     */
    public static Optional<Refusal> apply(Verb verb, StoredOrder order, String paymentToken) {
        if (Withholding.holdsUp(order.tx(), order.ref())) {
            return Optional.of(Refusal.NOT_RECONCILED);
        }
        OrderState state = order.state();
        return switch (verb) {
            case REPLAY -> replay(order, paymentToken);
            case CANCEL -> cancel(order);
            case DISMISS ->
                takesDismissal(state) ? wish(order, Decision.DISMISSED) : Optional.of(Refusal.NOT_DISMISSIBLE);
            case STOP, ERASE, REFUND, SHIP, UNRECOGNIZED ->
                throw new IllegalArgumentException(verb + " is nothing to do to an order");
        };
    }

    /** Whether the order takes this command now, and may have refused it earlier. A refused cancellation stays refused, and a plain replay never is. */
    public static boolean mayOverturnRefusal(Verb verb, StoredOrder order, String paymentToken) {
        return verb == Verb.DISMISS
                ? takesDismissal(order.state())
                : !paymentToken.isEmpty() && takesNewCard(order.state());
    }

    private static boolean takesDismissal(OrderState order) {
        return order.wishes(Decision.DISMISSED) || isDismissible(order);
    }

    private static boolean takesNewCard(OrderState order) {
        return order.charge == Charge.FAILED && !order.trouble.dismissed();
    }

    private static Optional<Refusal> cancel(StoredOrder order) {
        if (!order.state().isFinal()) {
            return wish(order, Decision.CANCELLED);
        }
        return order.status() == Status.CANCELLED ? Optional.empty() : Optional.of(Refusal.NOT_CANCELLABLE);
    }

    private static Optional<Refusal> replay(StoredOrder order, String paymentToken) {
        OrderState state = order.state();
        if (order.awaitsNote()) {
            return Optional.of(Refusal.NOT_NOTED);
        }
        if (!paymentToken.isEmpty() && !takesNewCard(state)) {
            return Optional.of(Refusal.CAPTURE_NOT_FAILED);
        }
        Replays.replay(order, paymentToken);
        return Optional.empty();
    }

    /** Only an open order can be cancelled and only a final one dismissed, so a wish that the order has already is this one. */
    private static Optional<Refusal> wish(StoredOrder order, Decision decision) {
        if (!order.awaitsNote()) {
            Wishes.make(order, decision);
        }
        return Optional.empty();
    }

    /** A confirmed order's letter from shipping has no bearing on its capture, and the replay that clears it would charge the card. */
    private static boolean isDismissible(OrderState order) {
        List<Letter> letters = order.trouble.letters().stream()
                .filter(letter -> order.status != Status.CONFIRMED || letter.getStep() != Step.SHIPPING)
                .toList();
        return order.isFinal()
                && !letters.isEmpty()
                && letters.stream().allMatch(letter -> letter.getReason() == Reason.PROVIDER_REFUSED);
    }
}
