package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Status;
import larkspur.spi.Subject;

/** An order as readers see it. */
public final class OrderViews {
    private OrderViews() {}

    static Order of(Subject subject, ByteString basket, String customer, String id, OrderState state, int range) {
        OrderRef ref = new OrderRef(subject.key());
        long acceptedAt = StoredOrder.acceptedAt(ref, state.stampAheadMillis);
        Order.Builder view = Order.newBuilder()
                .setId(id)
                .setCustomer(customer)
                .setBasket(basket)
                .setTotal(state.total)
                .setAcceptedAt(acceptedAt)
                .setVersion(Versions.shown(state.version, range))
                .setStatus(state.status)
                .setStep(state.step)
                .setReplays(state.replays.count())
                .setMayLackReplays(RestoreMarks.mayLackReplays(state))
                .setAttempt(RestoreMarks.mayLackAttempts(state) ? 0 : Attempts.current(subject.key(), state))
                .setNextAttemptAt(state.retries.nextAttemptAt())
                .setReason(state.status == Status.CONFIRMED ? RestoreMarks.reasonOfCapture(state) : state.reason)
                .setHold(state.holdUntimed ? Hold.UNKNOWN : state.hold)
                .setCharge(state.charge)
                .setPaymentReference(state.paymentReference)
                .setDeclineCode(state.reason == Reason.OUT_OF_STOCK ? "" : state.declineCode)
                .setShortLines(state.reason == Reason.OUT_OF_STOCK ? state.declineCode : "")
                .setTrackingNumber(state.trackingNumber)
                .setAwaitsDispatch(state.awaitsDispatch);
        for (long entry : state.history) {
            view.addHistory(entry);
        }
        if (!state.actions.isEmpty()) {
            view.addAllActions(state.actions);
        }
        if (!state.refunds.isEmpty()) {
            view.addAllRefunds(RefundLists.noted(state.refunds));
        }
        if (!state.shipments.isEmpty()) {
            view.addAllShipments(state.shipments);
        }
        if (state.hasWaitList()) {
            view.addAllWaits(WaitLists.shown(state.waits))
                    .addAllLostPasses(state.waits.getLostPassesList())
                    .addAllReplayedCards(state.waits.getReplayedCardsList());
            if (state.waits.hasAmendment()) {
                view.setAmendment(state.waits.getAmendment());
            }
            if (state.reason != Reason.OUT_OF_STOCK) {
                view.setShortLines(WaitLists.shortLinesOf(state));
            }
        }
        return PendingChanges.anyIn(state) ? PendingChanges.addTo(view.build(), state) : view.build();
    }

    /** Whether a reader could tell the two states apart by more than their versions. */
    static boolean differ(Subject subject, OrderState one, OrderState other) {
        // The first three spare an ordinary change the views, and the next two stand for the basket.
        return one.status != other.status
                || one.awaitsDispatch != other.awaitsDispatch
                || one.reason != other.reason
                || one.erased != other.erased
                || !one.laterFields.equals(other.laterFields)
                // Whoever follows an order that is not settled is woken by its dead letters too.
                || (!one.isSettled() && !one.trouble.letters().equals(other.trouble.letters()))
                || !withoutVersion(subject, one).equals(withoutVersion(subject, other));
    }

    private static Order withoutVersion(Subject subject, OrderState state) {
        return of(subject, ByteString.EMPTY, "", "", state, 0).toBuilder()
                .clearVersion()
                .build();
    }
}
