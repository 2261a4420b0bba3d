package larkspur.intake.orders;

import java.util.List;
import larkspur.events.Decision;
import larkspur.events.v1.Refund;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PendingChange.Kind;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Wait;

/** Shows the changes that wait for a provider's note. They take effect unasked, so somebody who could not see one would make it twice. */
public final class PendingChanges {
    private PendingChanges() {}

    public static boolean anyIn(OrderState state) {
        return state.trouble.wish() != null
                || !state.wishedShipments.isEmpty()
                || (state.hasWaits() && state.waits.getWaitsList().stream().anyMatch(Wait::getAwaitsNote))
                || (!state.refunds.isEmpty() && !wishedRefunds(state).isEmpty());
    }

    /** An order that shows any reads one version above its stored one, because release 0.4.0 stored such orders without showing the changes. */
    public static int versionsIn(OrderState state) {
        return anyIn(state) ? 1 : 0;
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
                    .setStatus(RefundLists.isOpen(refund) ? Refund.Status.PENDING : refund.getStatus()));
        }
        for (Refund refund : wishedRefunds(state)) {
            view.addPendingChangesBuilder().setKind(Kind.REFUND).setRefund(refund.getId());
        }
        for (Shipment shipment : state.wishedShipments) {
            view.addPendingChangesBuilder().setKind(Kind.SHIPMENT).setShipment(shipment);
        }
        state.waits.getWaitsList().stream()
                .filter(Wait::getAwaitsNote)
                .forEach(wait -> view.addPendingChangesBuilder()
                        .setKind(Kind.PASS)
                        .setWait(wait.getTerms().getName()));
        return view.build();
    }

    private static List<Refund> wishedRefunds(OrderState state) {
        return state.refunds.stream().filter(RefundLists::isWished).toList();
    }
}
