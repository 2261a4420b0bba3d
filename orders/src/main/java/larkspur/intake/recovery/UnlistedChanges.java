package larkspur.intake.recovery;

import larkspur.events.OrderRef;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Versions;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.OrderName;
import larkspur.spi.RecoveryRow;
import larkspur.spi.Transaction;
import larkspur.spi.v1.StoredRecovery;

/** After a recovery without the providers' lists, any older order may have had refunds that the shard doesn't know. */
public final class UnlistedChanges {
    private UnlistedChanges() {}

    static void noteIfUnlisted(Transaction tx) {
        StoredRecovery recovery = RecoveryRow.read(tx);
        if (recovery.getReport().getFindings().getForgotLostOrders() || recovery.getBothMayLackCalls()) {
            Tables.CATALOG.set(
                    tx,
                    Tables.CATALOG.get(tx).toBuilder()
                            .setUnlistedTimeline(tx.timeline())
                            .setUnlistedThroughStamp(Backlogs.lastStamp(tx))
                            .build());
        }
    }

    /** Has such an order looked up before its first new refund or shipment. That raises its version into the present timeline. */
    public static void askBeforeChange(Transaction tx, OrderName name) {
        if (tx.timeline() > 0) {
            StoredOrder.find(tx, name).ifPresent(UnlistedChanges::askBeforeChange);
        }
    }

    static void askBeforeChange(StoredOrder order) {
        Transaction tx = order.tx();
        OrderState state = order.state();
        int timeline = Math.min(Tables.CATALOG.get(tx).getUnlistedTimeline(), Versions.LAST_TIMELINE);
        if (mayAffect(tx, order.ref())
                && Versions.timelineOf(state.version) < timeline
                && state.charge == Charge.CHARGED
                && state.isFinished()) {
            UndecidedOrders.takeForChanges(tx, order.ref());
        }
    }

    /** Whether the archive may be about to tell of such changes. */
    static boolean awaitSearch(Transaction tx) {
        return LostOrders.awaitSearch(tx) && Tables.CATALOG.get(tx).getUnlistedTimeline() == tx.timeline();
    }

    static boolean mayAffect(Transaction tx, OrderRef order) {
        return order.stamp() <= Tables.CATALOG.get(tx).getUnlistedThroughStamp();
    }
}
