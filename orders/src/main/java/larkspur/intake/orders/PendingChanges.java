package larkspur.intake.orders;

import java.util.List;
import larkspur.events.Decision;
import larkspur.events.v1.Refund;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PendingChange.Kind;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Totals;
import larkspur.platform.Releases;
import larkspur.spi.Transaction;

/** Shows the changes that wait for a provider's note. They take effect unasked, so somebody who could not see one would make it twice. */
final class PendingChanges {
    private PendingChanges() {}

    static boolean anyIn(OrderState state) {
        return state.trouble.wish() != null
                || !state.wishedShipments.isEmpty()
                || (!state.refunds.isEmpty() && !wishedRefunds(state).isEmpty());
    }

    /** A leader of release 0.4.0 would hide them again. So would one that has not heard of the new version yet, so the shard remembers it. */
    static boolean areShown(Transaction tx, OrderState state) {
        if (!anyIn(state)) {
            return false;
        }
        Totals totals = Tables.TOTALS.get(tx);
        if (!totals.getShowsPendingChanges() && tx.clusterVersion() >= Releases.VERSION_5) {
            Tables.TOTALS.set(
                    tx, totals.toBuilder().setShowsPendingChanges(true).build());
            return true;
        }
        return totals.getShowsPendingChanges();
    }

    /**
     * An order that shows any reads one version above its stored one, so that its version also rises when they appear with a new
     * cluster version. This takes that one out of the change that makes the first, and adds it to the change that ends the last.
     */
    static void keepVersionInStep(boolean hadAny, OrderState changed) {
        if (hadAny != anyIn(changed)) {
            changed.version += hadAny ? 1 : -1;
        }
    }

    static Order addTo(Order order, OrderState state) {
        Order.Builder view =
                order.toBuilder().setVersion(order.getVersion() + 1).clearRefunds();
        if (state.trouble.wish() != null) {
            view.addPendingChangesBuilder()
                    .setKind(state.wishes(Decision.CANCELLED) ? Kind.CANCELLATION : Kind.DISMISSAL);
        }
        for (Refund refund : state.refunds) {
            view.addRefunds(refund.toBuilder()
                    .clearParkedKey()
                    .setStatus(Refunds.isOpen(refund) ? Refund.Status.PENDING : refund.getStatus()));
        }
        for (Refund refund : wishedRefunds(state)) {
            view.addPendingChangesBuilder().setKind(Kind.REFUND).setRefund(refund.getId());
        }
        for (Shipment shipment : state.wishedShipments) {
            view.addPendingChangesBuilder().setKind(Kind.SHIPMENT).setShipment(shipment);
        }
        return view.build();
    }

    private static List<Refund> wishedRefunds(OrderState state) {
        return state.refunds.stream().filter(Refunds::isWished).toList();
    }
}
