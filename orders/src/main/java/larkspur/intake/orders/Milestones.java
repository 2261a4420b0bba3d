package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedEvent.Kind;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Wait;

/**
 * What the feed tells of a change to an order. It goes by the row and not by the news that changed it, because one service's
 * news can overtake another's. A step's success is told as soon as a later step's news implies it, and the release of a hold only
 * once the order has ended. So the events are always in the order of their causes.
 */
final class Milestones {
    private Milestones() {}

    static FeedEvent.Builder placed(ByteString basket, long total) {
        return event(Kind.ORDER_PLACED)
                .setBasket(PackedBasket.withoutAddress(basket))
                .setTotal(total);
    }

    static FeedEvent.Builder stuck(OrderState order) {
        return newStatus(order, order.step);
    }

    static List<FeedEvent.Builder> between(OrderState before, OrderState after) {
        List<FeedEvent.Builder> events = new ArrayList<>(2);
        if (!before.isFinal()) {
            Step reached = reached(before, after);
            if (after.waits.getPayment().hasWait()) {
                addPaymentsWait(
                        before.waits.getPayment().getWait(),
                        after.waits.getPayment().getWait(),
                        events);
            }
            if (passes(before, reached, Step.PAYMENT) && !skipsPayment(after)) {
                events.add(event(Kind.PAYMENT_AUTHORIZED).setPaymentReference(after.paymentReference));
            }
            if (passes(before, reached, Step.STOCK)) {
                events.add(event(Kind.STOCK_RESERVED));
            }
            int amendments = after.waits.getAmendment().getReceiptsCount();
            if (amendments != before.waits.getAmendment().getReceiptsCount()) {
                events.add(event(Kind.ORDER_AMENDED)
                        .setOccasion(Integer.toString(amendments))
                        .setTotal(after.total));
            }
            for (int place = 0; place < after.waits.getWaitsCount(); place++) {
                addNews(before, after.waits.getWaits(place), events);
            }
            if (after.status != before.status) {
                events.add(newStatus(after, reached));
            }
        }
        if (after.charge != before.charge && after.charge == Charge.CHARGED) {
            events.add(event(Kind.PAYMENT_CAPTURED).setPaymentReference(after.paymentReference));
        }
        if (after.charge != before.charge && after.charge == Charge.FAILED) {
            events.add(event(Kind.PAYMENT_CAPTURE_FAILED));
        }
        if (isReleased(after) && !isReleased(before)) {
            events.add(event(Kind.PAYMENT_RELEASED));
        }
        for (int index = 0; index < after.refunds.size(); index++) {
            addNews(before, after.refunds.get(index), events);
        }
        for (int index = before.shipments.size(); index < after.shipments.size(); index++) {
            events.add(event(Kind.SHIPMENT_ADDED).setShipment(after.shipments.get(index)));
        }
        if (after.erased && !before.erased) {
            events.add(event(Kind.ORDER_ERASED));
        }
        return events;
    }

    private static void addNews(OrderState before, Refund refund, List<FeedEvent.Builder> events) {
        Refund.Status was = RefundLists.find(before.refunds, refund.getId())
                .map(Refund::getStatus)
                .orElse(Refund.Status.WISHED);
        if (refund.getStatus() == was) {
            return;
        }
        Refund told = Refund.newBuilder()
                .setId(refund.getId())
                .setAmount(refund.getAmount())
                .addAllLines(refund.getLinesList())
                .build();
        if (was == Refund.Status.WISHED) {
            events.add(event(Kind.REFUND_ACCEPTED).setRefund(told));
        }
        if (!RefundLists.isOpen(refund)) {
            events.add(event(refund.getStatus() == Refund.Status.REFUNDED ? Kind.REFUND_PAID : Kind.REFUND_FAILED)
                    .setRefund(told.toBuilder().setProviderReference(refund.getProviderReference())));
        }
    }

    private static void addNews(OrderState before, Wait wait, List<FeedEvent.Builder> events) {
        boolean isNew = !WaitLists.isHidden(wait)
                && before.waits.getWaitsList().stream()
                        .noneMatch(was -> was.getTerms().equals(wait.getTerms()) && was.getState() == wait.getState());
        Wait.Builder told = Wait.newBuilder().setTerms(wait.getTerms());
        if (isNew && wait.getState() == Wait.State.OPEN) {
            events.add(event(Kind.WAIT_OPENED)
                    .setWait(told.setUntil(wait.getUntil()).setShortLines(wait.getShortLines())));
        } else if (isNew && wait.getState() == Wait.State.PASSED) {
            events.add(event(Kind.WAIT_PASSED)
                    .setWait(told.setEnd(wait.getEnd().toBuilder().clearNote())));
        }
    }

    private static void addPaymentsWait(Wait was, Wait wait, List<FeedEvent.Builder> events) {
        if (wait.getOpening() != was.getOpening()) {
            events.add(event(Kind.WAIT_OPENED).setWait(wait.toBuilder().clearDueMillis()));
        } else if (wait.getState() != was.getState() && wait.getState() == Wait.State.PASSED) {
            events.add(event(Kind.WAIT_PASSED)
                    .setWait(Wait.newBuilder().setTerms(wait.getTerms()).setOpening(wait.getOpening())));
        }
    }

    /** A final row no longer says at which step its order ended. */
    private static Step reached(OrderState before, OrderState after) {
        return switch (after.status) {
            case CANCELLED -> before.step;
            case REJECTED ->
                switch (after.reason) {
                    case UNDELIVERABLE -> Step.SHIPPING;
                    case OUT_OF_STOCK -> Step.STOCK;
                    default -> Step.PAYMENT;
                };
            case PENDING, STUCK, REPLAYING, CONFIRMED, UNRECOGNIZED -> after.step;
        };
    }

    private static boolean passes(OrderState before, Step reached, Step step) {
        return before.step.getNumber() <= step.getNumber() && step.getNumber() < reached.getNumber();
    }

    private static FeedEvent.Builder newStatus(OrderState order, Step step) {
        return switch (order.status) {
            case CONFIRMED -> event(Kind.ORDER_CONFIRMED).setTrackingNumber(order.trackingNumber);
            case REJECTED ->
                event(Kind.ORDER_REJECTED).setStep(step).setReason(order.reason).setDeclineCode(order.declineCode);
            case STUCK -> event(Kind.ORDER_STUCK).setStep(step).setReason(order.reason);
            case REPLAYING -> event(Kind.ORDER_REPLAYED).setStep(step);
            case CANCELLED -> event(Kind.ORDER_CANCELLED).setStep(step).setReason(order.reason);
            case PENDING, UNRECOGNIZED -> throw new IllegalStateException("no order becomes " + order.status);
        };
    }

    /** A declined order never had a hold. */
    private static boolean isReleased(OrderState order) {
        return order.isFinal()
                && order.hold == Hold.NONE
                && order.reason != Reason.PAYMENT_DECLINED
                && !skipsPayment(order);
    }

    private static boolean skipsPayment(OrderState order) {
        return order.free || order.wasSoldOutBeforeHold();
    }

    private static FeedEvent.Builder event(Kind kind) {
        return FeedEvent.newBuilder().setKind(kind).setIdByKind(true);
    }
}
