package larkspur.intake.orders;

import java.util.List;
import larkspur.events.v1.Refund;
import larkspur.intake.v1.Amendment;
import larkspur.intake.v1.PaymentWait;
import larkspur.intake.v1.WaitList;

/** What an erasure removes from an order's state. {@link Baskets#withoutPersonalData} does the same for its basket. */
public final class ErasedParts {
    private ErasedParts() {}

    public static void clearIn(OrderState order) {
        order.refunds = removedFrom(order.refunds);
        if (order.hasWaitList()) {
            order.waits = removedFrom(order.waits);
        }
    }

    public static List<Refund> removedFrom(List<Refund> refunds) {
        return refunds.stream()
                .map(refund -> refund.toBuilder().clearReason().clearMetadata().build())
                .toList();
    }

    public static WaitList removedFrom(WaitList list) {
        WaitList.Builder erased = list.toBuilder().clearReplayedCards();
        if (list.hasAmendment()) {
            erased.setAmendment(removedFrom(list.getAmendment()));
        }
        if (list.hasPayment()) {
            erased.getPaymentBuilder().getCardsBuilderList().forEach(PaymentWait.Card.Builder::clearTokenHash);
        }
        erased.getWaitsBuilderList().forEach(wait -> wait.getEndBuilder().clearNote());
        return erased.build();
    }

    /** A note's memo has an amendment in this form too. */
    public static Amendment removedFrom(Amendment amendment) {
        Amendment.Builder rest = amendment.toBuilder().clearShipTo();
        rest.getReceiptsBuilderList().forEach(Amendment.Receipt.Builder::clearAddressDigest);
        return rest.build();
    }
}
