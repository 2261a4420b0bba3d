package larkspur.intake.saga;

import java.util.List;
import java.util.Optional;
import larkspur.events.Decision;
import larkspur.events.v1.Step;
import larkspur.intake.changes.Wishes;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.letters.RefusedUndos;
import larkspur.intake.orders.Authorship;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.RestoreMarks;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Wish;
import larkspur.intake.recovery.Withholding;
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
     * @param by see {@link Authorship#record}
     */
    public static Optional<Refusal> apply(Verb verb, StoredOrder order, String paymentToken, String by) {
        if (Withholding.holdsUp(order.tx(), order.ref())) {
            return Optional.of(Refusal.NOT_RECONCILED);
        }
        return switch (verb) {
            case REPLAY -> replay(order, paymentToken, by);
            case CANCEL -> cancel(order, by);
            case DISMISS -> dismiss(order, by);
            case STOP, ERASE, REFUND, SHIP, PASS, RECOVER, UNRECOGNIZED ->
                throw new IllegalArgumentException(verb + " is nothing to do to an order");
        };
    }

    /** Whether the order takes this command now, and may have refused it earlier. A refused cancellation stays refused, and a plain replay never is. */
    public static boolean mayOverturnRefusal(Verb verb, StoredOrder order, String paymentToken) {
        return verb == Verb.DISMISS ? takesDismissal(order) : !paymentToken.isEmpty() && order.hasParkedCapture();
    }

    private static boolean takesDismissal(StoredOrder order) {
        OrderState state = order.state();
        return (state.wishes(Decision.DISMISSED) || isDismissible(state))
                && lettersToDismiss(state).stream()
                        .noneMatch(letter -> RefusedUndos.isUnconfirmed(order, letter.getStep()));
    }

    private static Optional<Refusal> cancel(StoredOrder order, String by) {
        if (!order.state().isFinal()) {
            return wish(order, Decision.CANCELLED, Verb.CANCEL, by);
        }
        return order.status() == Status.CANCELLED ? Optional.empty() : Optional.of(Refusal.NOT_CANCELLABLE);
    }

    private static Optional<Refusal> dismiss(StoredOrder order, String by) {
        OrderState state = order.state();
        if (!takesDismissal(order)) {
            return Optional.of(Refusal.NOT_DISMISSIBLE);
        }
        // A wish's note names its steps, so a later letter needs a wish of its own, once that one is carried out.
        Wish earlier = state.trouble.wish();
        if (earlier != null
                && !lettersToDismiss(state).stream()
                        .allMatch(letter -> earlier.steps().contains(letter.getStep()))) {
            return Optional.of(Refusal.NOT_NOTED);
        }
        return wish(order, Decision.DISMISSED, Verb.DISMISS, by);
    }

    private static Optional<Refusal> replay(StoredOrder order, String paymentToken, String by) {
        if (order.awaitsNote()) {
            return Optional.of(Refusal.NOT_NOTED);
        }
        if (!paymentToken.isEmpty() && !order.hasParkedCapture()) {
            return Optional.of(Refusal.CAPTURE_NOT_FAILED);
        }
        // Readers see nothing of any other replay, such as that of an undo.
        if (order.status() == Status.STUCK || order.hasParkedCapture()) {
            Authorship.record(order, Verb.REPLAY, "", by);
        }
        Replays.replay(order, paymentToken);
        return Optional.empty();
    }

    /** Only an open order can be cancelled and only a final one dismissed, so a wish that the order has already is this one. */
    private static Optional<Refusal> wish(StoredOrder order, Decision decision, Verb verb, String by) {
        if (!order.awaitsNote()) {
            Authorship.record(order, verb, "", by);
            Wishes.make(order, decision);
        }
        return Optional.empty();
    }

    /** Short of a refused dispatch, a confirmed order's letter from shipping has no bearing on its capture, and the replay that clears it would charge the card. */
    private static List<Letter> lettersToDismiss(OrderState order) {
        return order.trouble.letters().stream()
                .filter(letter -> !letter.getWarns())
                .filter(letter -> order.status != Status.CONFIRMED
                        || letter.getStep() != Step.SHIPPING
                        || Dispatches.isRefusal(order, letter))
                .toList();
    }

    /** An order that is charging has a refusal's letter only if that news has crossed a replay, which may yet charge the card. */
    private static boolean isDismissible(OrderState order) {
        List<Letter> letters = lettersToDismiss(order);
        return order.isFinal()
                && (order.charge != Charge.CHARGING || RestoreMarks.hasParkedCapture(order))
                && !letters.isEmpty()
                && letters.stream().allMatch(DeadLetters::isDismissible);
    }
}
