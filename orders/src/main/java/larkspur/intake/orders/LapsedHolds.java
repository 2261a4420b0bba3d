package larkspur.intake.orders;

import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Hold;
import larkspur.spi.Transaction;

/**
 * Lets an order whose hold has expired be read while its shard has no room to write it. One mark says that all holds up to some time have
 * ended, and each order derives its hold and its version from that, as it does its attempts.
 */
final class LapsedHolds {
    private LapsedHolds() {}

    static void markThrough(Transaction tx, long expiresAt) {
        if (expiresAt > markOf(tx)) {
            Tables.TOTALS.set(
                    tx,
                    Tables.TOTALS.get(tx).toBuilder()
                            .setHoldsLapsedThrough(expiresAt)
                            .build());
        }
    }

    /** The state as readers see it now. */
    static OrderState settled(Transaction tx, OrderState order) {
        if (!order.hasHoldThatMayLapse() || order.holdExpiresAt == 0 || order.holdExpiresAt > markOf(tx)) {
            return order;
        }
        OrderState lapsed = order.clone();
        Lifecycle.apply(lapsed, new Fact.HoldFound(Hold.UNKNOWN, order.holdExpiresAt), 0);
        lapsed.version++;
        return lapsed;
    }

    private static long markOf(Transaction tx) {
        return Tables.TOTALS.get(tx).getHoldsLapsedThrough();
    }
}
