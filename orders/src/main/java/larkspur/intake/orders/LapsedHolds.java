package larkspur.intake.orders;

import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Totals;
import larkspur.spi.Transaction;

/**
 * Lets an order whose hold has expired be read while its shard has no room to write it. One mark says that all holds up to some time have
 * ended, and each order derives its hold and its version from that, as it does its attempts. A second mark does the same for a
 * leader that has not heard the time, and so can't tell.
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

    /** These holds only read unknown. Nothing acts on that, since they may well stand. */
    static void markUntimedThrough(Transaction tx, long expiresAt) {
        Tables.TOTALS.set(
                tx,
                Tables.TOTALS.get(tx).toBuilder()
                        .setHoldsUntimedThrough(expiresAt)
                        .build());
    }

    static boolean isUntimed(Transaction tx, OrderState order) {
        return endsBy(order, Tables.TOTALS.get(tx).getHoldsUntimedThrough());
    }

    /** The state as readers see it now. */
    static OrderState settled(Transaction tx, OrderState order) {
        if (!order.hasHoldThatMayLapse()) {
            return order;
        }
        Totals marks = Tables.TOTALS.get(tx);
        boolean lapses = endsBy(order, marks.getHoldsLapsedThrough());
        if (!lapses && (order.holdUntimed || !endsBy(order, marks.getHoldsUntimedThrough()))) {
            return order;
        }
        OrderState marked = order.clone();
        if (lapses) {
            Lifecycle.apply(marked, new Fact.HoldFound(Hold.UNKNOWN, order.holdExpiresAt), 0);
        } else {
            marked.holdUntimed = true;
        }
        marked.version++;
        return marked;
    }

    private static boolean endsBy(OrderState order, long mark) {
        return order.hasHoldThatMayLapse() && order.holdExpiresAt != 0 && order.holdExpiresAt <= mark;
    }

    private static long markOf(Transaction tx) {
        return Tables.TOTALS.get(tx).getHoldsLapsedThrough();
    }
}
