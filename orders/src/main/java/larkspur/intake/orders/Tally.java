package larkspur.intake.orders;

import larkspur.intake.orders.Activity.AwaitingChallenge;
import larkspur.intake.orders.Activity.AwaitingNote;
import larkspur.intake.orders.Activity.Calling;
import larkspur.intake.orders.Activity.Done;
import larkspur.intake.orders.Activity.Parked;
import larkspur.intake.orders.Activity.Waiting;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Status;

/** How an order counts in its shard's backlog. The counts are stored, so every release must tally a state alike. */
public enum Tally {
    PENDING,
    REPLAYING,
    /** In a wait, with nothing under way. */
    WAITING,
    /** Pending after a wait. */
    RESUMED,
    STUCK_AT_PAYMENT,
    STUCK_AT_STOCK,
    STUCK_AT_SHIPPING,
    FINISHING,
    FINISHED;

    static Tally of(OrderState order) {
        return switch (Activity.of(order)) {
            case Waiting(boolean awaitsNote) -> awaitsNote ? ofBusy(order) : WAITING;
            case Calling _, AwaitingNote _, AwaitingChallenge _ -> ofBusy(order);
            case Parked _ ->
                switch (order.step) {
                    case PAYMENT -> STUCK_AT_PAYMENT;
                    case STOCK -> STUCK_AT_STOCK;
                    case SHIPPING, DONE, UNRECOGNIZED -> STUCK_AT_SHIPPING;
                };
            case Done _ -> ofFinal(order);
        };
    }

    private static Tally ofBusy(OrderState order) {
        if (order.status == Status.REPLAYING) {
            return REPLAYING;
        }
        boolean hasWaited = order.isHeldBack()
                || order.waits.getReleasedBelow() > 0
                || order.waits.getPayment().hasWait();
        return order.hasWaitList() && hasWaited ? RESUMED : PENDING;
    }

    /** What waits for an operator, or was dismissed by one, is not on its way. */
    private static Tally ofFinal(OrderState order) {
        boolean owed = order.status == Status.CONFIRMED
                ? order.charge == Charge.CHARGING || order.owesDispatch()
                : order.hold != Hold.NONE;
        return owed && order.trouble.letters().isEmpty() && !order.trouble.dismissed() ? FINISHING : FINISHED;
    }
}
