package larkspur.intake.orders;

import static larkspur.intake.orders.HistoryEntries.outcomeOf;

import larkspur.events.v1.Reason;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;

/** Reads the marks that a recovery has left on an order. */
public final class RestoreMarks {
    private RestoreMarks() {}

    public static boolean isOfRecovery(Letter letter) {
        return letter.getReason() == Reason.RESTORED
                || letter.getReason() == Reason.DELAYED
                || letter.getOfStuckOrder();
    }

    /** Why the order's capture waits for an operator though it has not failed, or no reason if it does not. */
    public static Reason reasonOfCapture(OrderState order) {
        if (order.charge == Charge.CHARGING) {
            for (Letter letter : order.trouble.letters()) {
                if (isOfRecovery(letter)) {
                    return letter.getReason() == Reason.DELAYED ? Reason.DELAYED : Reason.RESTORED;
                }
            }
        }
        return Reason.NO_REASON;
    }

    public static boolean hasParkedCapture(OrderState order) {
        return reasonOfCapture(order) != Reason.NO_REASON;
    }

    public static boolean mayLackReplays(OrderState order) {
        return History.has(order, Outcome.RESTORED);
    }

    /** The next replay counts its attempts from 1 again. */
    public static boolean mayLackAttempts(OrderState order) {
        for (int index = order.history.length - 1; index >= 0 && order.status == Status.STUCK; index--) {
            Outcome outcome = outcomeOf(order.history[index]);
            if (outcome == Outcome.RESTORED || outcome == Outcome.REPLAYED) {
                return outcome == Outcome.RESTORED;
            }
        }
        return false;
    }
}
