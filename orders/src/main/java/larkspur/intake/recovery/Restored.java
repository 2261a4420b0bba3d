package larkspur.intake.recovery;

import larkspur.events.v1.Reason;
import larkspur.intake.orders.History;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.HistoryEntry.Outcome;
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

    static Reason reasonToCancel(Transaction tx) {
        return Feature.RESTORED.isOnAt(tx.clusterVersion()) ? Reason.RESTORED : Reason.NO_REASON;
    }

    static void markHistory(StoredOrder order) {
        if (Feature.RESTORED.isOnAt(order.tx().clusterVersion())
                && !History.endsWith(order.state(), Outcome.RESTORED)) {
            order.change(state -> History.add(state, state.step, Outcome.RESTORED, order.age()));
        }
    }
}
