package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Amendment;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedEvent.Kind;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Wait;
import larkspur.platform.Feature;

/**
 * What the feed tells of a change to an order. It goes by the row and not by the news that changed it, because one service's
 * news can overtake another's. A step's success is told as soon as a later step's news implies it, and the release of a hold only
 * once the order has ended. So the events are always in the order of their causes.
 */
public final class Milestones {
    private Milestones() {}

    public static FeedEvent.Builder placed(ByteString basket, long total) {
        return event(Kind.ORDER_PLACED)
                .setBasket(PackedBasket.withoutAddress(basket))
                .setTotal(total);
    }

    /** The events of all that the transaction has done to the order. */
    public static List<FeedEvent.Builder> of(StoredOrder order) {
        FeedMarks marks = order.feedMarks();
        OrderState before = Objects.requireNonNullElse(marks.reopened(), order.before());
        OrderState after = order.state();
        List<FeedEvent.Builder> events = new ArrayList<>(2);
        if (!before.isFinal()) {
            Step step = stepOfStatus(after, marks.endedAt());
            addProgress(before, after, step.getNumber() > marks.endedAt().getNumber() ? step : marks.endedAt(), events);
            if (after.status != before.status || (marks.repeatsStuck() && after.status == Status.STUCK)) {
                events.add(newStatus(after, step));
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
        if (marks.dispatchNamedParcel()
                && Feature.DISPATCH_EVENTS.isOnAt(order.tx().clusterVersion())) {
            events.add(event(Kind.ORDER_DISPATCHED).setTrackingNumber(after.trackingNumber));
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

    /** Each step's waits come before its success. */
    private static void addProgress(OrderState before, OrderState after, Step reached, List<FeedEvent.Builder> events) {
        addWaits(before, after, Step.PAYMENT, events);
        if (passes(before, reached, Step.PAYMENT) && !skipsPayment(after)) {
            events.add(event(Kind.PAYMENT_AUTHORIZED).setPaymentReference(after.paymentReference));
        }
        if (after.waits.getPayment().hasWait()) {
            addPaymentsWait(
                    before.waits.getPayment().getWait(),
                    after.waits.getPayment().getWait(),
                    events);
        }
        addWaits(before, after, Step.STOCK, events);
        if (passes(before, reached, Step.STOCK)) {
            events.add(event(Kind.STOCK_RESERVED));
        }
        addWaits(before, after, Step.SHIPPING, events);
        addWaits(before, after, Step.DONE, events);
    }

    /** An amendment comes before the pass that has made it, and first of all if a restore has lost the waits. */
    private static void addWaits(OrderState before, OrderState after, Step gate, List<FeedEvent.Builder> events) {
        Amendment amendment = after.waits.getAmendment();
        if (amendment.getReceiptsCount() != before.waits.getAmendment().getReceiptsCount()
                && gate
                        == (after.hasWaits()
                                ? after.waits
                                        .getWaits(amendment.getPlace())
                                        .getTerms()
                                        .getBefore()
                                : Step.PAYMENT)) {
            events.add(event(Kind.ORDER_AMENDED)
                    .setOccasion(Integer.toString(amendment.getReceiptsCount()))
                    .setTotal(after.total));
        }
        for (int place = 0; place < after.waits.getWaitsCount(); place++) {
            if (after.waits.getWaits(place).getTerms().getBefore() == gate) {
                addNews(before, after.waits.getWaits(place), events);
            }
        }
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
                    .setWait(Wait.newBuilder()
                            .setTerms(wait.getTerms())
                            .setOpening(wait.getOpening())
                            .setEnd(wait.getEnd())));
        }
    }

    /** A final row no longer says at which step its order ended. */
    private static Step stepOfStatus(OrderState after, Step endedAt) {
        return switch (after.status) {
            case CANCELLED -> endedAt;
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

    /** What a declined order voids is a challenge, unless it was its renewal that was declined. */
    private static boolean isReleased(OrderState order) {
        return order.isCalledOff()
                && order.hold == Hold.NONE
                && (History.has(order, Outcome.AUTHORIZED)
                        || (History.has(order, Outcome.HOLD_RELEASED) && order.reason != Reason.PAYMENT_DECLINED));
    }

    private static boolean skipsPayment(OrderState order) {
        return order.free || order.wasSoldOutBeforeHold();
    }

    private static FeedEvent.Builder event(Kind kind) {
        return FeedEvent.newBuilder().setKind(kind).setIdByKind(true);
    }
}
