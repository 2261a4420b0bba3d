package larkspur.intake.recovery;

import static larkspur.intake.orders.HistoryEntries.outcomeOf;

import larkspur.events.v1.Reason;
import larkspur.intake.orders.History;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;
import larkspur.platform.Feature;
import larkspur.spi.Transaction;

/**
 * The marks that a recovery leaves on an order. No provider records a call that it refuses, so the lost history may have shown any
 * unfinished order as stuck, or its capture as failed, after any number of attempts and replays. Recovery therefore parks the order's
 * work for an operator, and the order stops showing counts that may be too low. See journal/parking-after-a-restore.md.
 */
public final class Restored {
    static final String ERROR = "it was unfinished when its shard was recovered, and goes on only if it is replayed";

    private Restored() {}

    /** Release 0.5.0 can't read the proper reason. It reads {@code delayed}, which no other dead letter has. */
    static Reason reason(Transaction tx) {
        return Feature.RESTORED.isOnAt(tx.clusterVersion()) ? Reason.RESTORED : Reason.DELAYED;
    }

    public static boolean isReasonOf(Letter letter) {
        return letter.getReason() == Reason.RESTORED || letter.getReason() == Reason.DELAYED;
    }

    /** Why the order's capture waits for an operator though it has not failed, or no reason if it does not. */
    public static Reason reasonOfCapture(OrderState order) {
        if (order.charge == Charge.CHARGING) {
            for (Letter letter : order.trouble.letters()) {
                if (isReasonOf(letter)) {
                    return letter.getReason();
                }
            }
        }
        return Reason.NO_REASON;
    }

    public static boolean hasParkedCapture(OrderState order) {
        return reasonOfCapture(order) != Reason.NO_REASON;
    }

    static void markHistory(StoredOrder order) {
        if (Feature.RESTORED.isOnAt(order.tx().clusterVersion())
                && !History.endsWith(order.state(), Outcome.RESTORED)) {
            order.change(state -> History.add(state, state.step, Outcome.RESTORED, order.age()));
        }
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
