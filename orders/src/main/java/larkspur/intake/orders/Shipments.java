package larkspur.intake.orders;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.intake.v1.AddShipment;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Status;
import larkspur.spi.Transaction;

/** The parcels of a confirmed order, in the order in which they were reported. One key adds one, and none ever changes. */
public final class Shipments {
    /** With the longest texts they then take less room than the largest basket. */
    public static final int MOST_PER_ORDER = 100;

    private Shipments() {}

    public static Reply.Builder answer(Transaction tx, AddShipment request) {
        Optional<StoredOrder> found = StoredOrder.find(tx, request.getOrder());
        if (found.isEmpty()) {
            return Storefront.notHere(tx, request.getOrder());
        }
        StoredOrder order = found.get();
        if (Withholding.holdsUp(tx, order.ref())) {
            return Storefront.refuse(Refusal.NOT_RECONCILED);
        }
        Shipment shipment = request.getShipment();
        return order.state().shipments.stream()
                .filter(earlier -> earlier.getKeyDigest() == shipment.getKeyDigest())
                .findFirst()
                .map(earlier -> earlier.equals(shipment)
                        ? Reply.newBuilder().setOrder(order.show()).setRepeated(true)
                        : Storefront.refuse(Refusal.KEY_REUSED))
                .orElseGet(() -> add(order, shipment));
    }

    private static Reply.Builder add(StoredOrder order, Shipment shipment) {
        List<Shipment> before = order.state().shipments;
        if (order.status() != Status.CONFIRMED) {
            return Storefront.refuse(Refusal.NOT_CONFIRMED);
        }
        if (before.size() >= MOST_PER_ORDER) {
            return Storefront.refuse(Refusal.TOO_MANY_SHIPMENTS);
        }
        order.changeVisibly(state -> state.shipments =
                Stream.concat(before.stream(), Stream.of(shipment)).toList());
        return Reply.newBuilder().setOrder(order.show());
    }
}
