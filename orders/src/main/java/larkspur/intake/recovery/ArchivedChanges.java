package larkspur.intake.recovery;

import java.util.List;
import larkspur.events.OrderRef;
import larkspur.events.v1.Refund;
import larkspur.intake.changes.ErasureNotes;
import larkspur.intake.changes.Refunds;
import larkspur.intake.changes.Shipments;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.LateEvents;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Shipment;
import larkspur.spi.Transaction;

/**
 * Keeps the refunds, shipments and erasure that recovery finds of an order which the backup had archived. They wait in the row that has the order brought back,
 * and until then its archived copy is not shown.
 */
public final class ArchivedChanges {
    private ArchivedChanges() {}

    /** The lists are all that the providers have, or empty if they have yet to be asked. */
    static void keep(Transaction tx, OrderRef order, List<Refund> refunds, List<Shipment> shipments, boolean erased) {
        Tables.LATE_EVENTS.put(
                tx,
                order.key(),
                Tables.LATE_EVENTS.getOrEmpty(tx, order.key()).toBuilder()
                        .setMayLackChanges(true)
                        .clearFoundRefunds()
                        .addAllFoundRefunds(refunds)
                        .clearFoundShipments()
                        .addAllFoundShipments(shipments)
                        .setFoundErasure(erased)
                        .build());
    }

    /** An order that is undecided is about to be looked up again, and what waits here may be from before the backup. */
    public static void giveTo(Transaction tx, OrderRef returned, LateEvents waiting) {
        if (waiting.getMayLackChanges() && UndecidedOrders.find(tx, returned) == null) {
            StoredOrder order = StoredOrder.get(tx, returned);
            RecoveredOrder.raiseNumbers(order);
            Refunds.recover(order, waiting.getFoundRefundsList());
            Shipments.recover(order, waiting.getFoundShipmentsList());
            if (waiting.getFoundErasure()) {
                ErasureNotes.recover(order);
            }
        }
    }

    /** @param erasing an erasure need not wait for an order that is erased as it comes back */
    static boolean mayBeLacking(Transaction tx, Lookup lookup, boolean erasing) {
        boolean[] lacking = {false};
        if (tx.timeline() > 0) {
            tx.scan(Tables.LATE_EVENTS, lookup.getFrom(), lookup.getTo(), (_, waiting) -> {
                lacking[0] = waiting.getMayLackChanges() && !(erasing && waiting.getFoundErasure());
                return !lacking[0];
            });
        }
        return lacking[0] || UndecidedOrders.awaitFile(tx, lookup.getFrom(), lookup.getTo());
    }
}
