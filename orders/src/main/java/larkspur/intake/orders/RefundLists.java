package larkspur.intake.orders;

import java.util.List;
import java.util.Optional;
import larkspur.events.v1.Refund;

/** Reads an order's list of refunds. */
public final class RefundLists {
    private RefundLists() {}

    public static List<Refund> noted(List<Refund> refunds) {
        return refunds.stream()
                .filter(refund -> !isWished(refund))
                .map(refund -> refund.toBuilder().clearParkedKey().build())
                .toList();
    }

    public static boolean isWished(Refund refund) {
        return refund.getStatus() == Refund.Status.WISHED;
    }

    public static boolean isOpen(Refund refund) {
        return refund.getStatus() == Refund.Status.WISHED || refund.getStatus() == Refund.Status.PENDING;
    }

    public static Optional<Refund> find(List<Refund> refunds, String id) {
        return refunds.stream().filter(refund -> refund.getId().equals(id)).findFirst();
    }
}
