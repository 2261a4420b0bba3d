package larkspur.intake.orders;

import java.util.List;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.orders.Fact.Authorized;
import larkspur.intake.orders.Fact.Booked;
import larkspur.intake.orders.Fact.Cancelled;
import larkspur.intake.orders.Fact.CaptureFailed;
import larkspur.intake.orders.Fact.CaptureResumed;
import larkspur.intake.orders.Fact.Captured;
import larkspur.intake.orders.Fact.Confirmed;
import larkspur.intake.orders.Fact.Declined;
import larkspur.intake.orders.Fact.Dismissed;
import larkspur.intake.orders.Fact.Dispatched;
import larkspur.intake.orders.Fact.Ending;
import larkspur.intake.orders.Fact.FoundShort;
import larkspur.intake.orders.Fact.HoldFound;
import larkspur.intake.orders.Fact.HoldReleased;
import larkspur.intake.orders.Fact.HoldRenewed;
import larkspur.intake.orders.Fact.NothingHeld;
import larkspur.intake.orders.Fact.OutOfStock;
import larkspur.intake.orders.Fact.Parked;
import larkspur.intake.orders.Fact.Reached;
import larkspur.intake.orders.Fact.RenewalBegan;
import larkspur.intake.orders.Fact.Reopened;
import larkspur.intake.orders.Fact.Replayed;
import larkspur.intake.orders.Fact.Reserved;
import larkspur.intake.orders.Fact.Resumed;
import larkspur.intake.orders.Fact.ShopperAwaited;
import larkspur.intake.orders.Fact.SoldOut;
import larkspur.intake.orders.Fact.Stuck;
import larkspur.intake.orders.Fact.Undeliverable;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Status;

/**
 * An order's state machine, for live events and recovery alike. Nothing else changes an order's status, step, hold or charge, and it reads
 * nothing but the state and the {@link Fact}.
 *
 * <pre>
 * status   pending ──▶ confirmed | rejected | cancelled
 *             │                  ▲
 *             ▼                  │
 *           stuck ◀─────────▶ replaying
 *
 * step     payment ──▶ stock ──▶ shipping ──▶ done
 *
 * charge   uncharged ── confirmed ──▶ charging ──▶ charged
 *                                       ▲ │
 *                                replay │ ▼
 *                                      failed
 * </pre>
 *
 * One step's events come in order, but a later step's may overtake them. So the step only rises, and a final status never changes.
 */
public final class Lifecycle {
    /** Payment is to capture the hold. */
    public static final int CAPTURE = 1;

    /** Each step is to stop and undo its work. Other rejections need no such word, since the steps hear the refusal themselves. */
    public static final int UNDOING = 1 << 1;

    /** Shipping is to let the goods leave. */
    public static final int DISPATCH = 1 << 2;

    private Lifecycle() {}

    /** What intake must have asked of the steps once the order is in this state, as a sum of the bits above. */
    public static int owed(OrderState order) {
        return switch (order.status) {
            case CONFIRMED -> CAPTURE | (order.owesDispatch() ? DISPATCH : 0);
            case CANCELLED -> UNDOING;
            // A renewal's decline leaves goods to be released, and perhaps a booking to be undone. A
            // checkout's may leave a challenge to be voided.
            case REJECTED ->
                order.reason == Reason.PAYMENT_DECLINED && (order.replays.count() > 0 || order.waits.hasPayment())
                        ? UNDOING
                        : 0;
            case PENDING, STUCK, REPLAYING, UNRECOGNIZED -> 0;
        };
    }

    /** Whether the fact still matters. One that doesn't is dropped, and costs no write. */
    public static boolean admits(OrderState order, Fact fact) {
        return switch (fact) {
            // The reference is all that later events don't imply.
            case Authorized held ->
                !order.isSettled()
                        || (order.paymentReference.isEmpty()
                                && !held.reference().isEmpty());
            case Reserved _ -> !order.isSettled();
            case Booked _ -> !order.isFinal() && !History.has(order, Outcome.BOOKED);
            case Cancelled _ -> !order.isFinal();
            case Ending _, FoundShort _, ShopperAwaited _ -> order.isUndecided();
            case Captured _ -> !order.free && order.charge != Charge.CHARGED;
            case Reached(Step step) -> step.getNumber() > order.step.getNumber();
            case Stuck _ -> order.isUnderWay();
            case CaptureFailed _ -> order.charge == Charge.CHARGING;
            case CaptureResumed _ -> order.charge == Charge.FAILED;
            // Payment forgets a hold whose void was dismissed, and would then say that it has none.
            case HoldReleased _, NothingHeld _ -> order.hold != Hold.NONE && !order.trouble.dismissed();
            case Dismissed(List<Step> steps) -> !steps.isEmpty();
            case Dispatched _,
                    Reopened _,
                    Parked _,
                    Replayed _,
                    Resumed _,
                    RenewalBegan _,
                    HoldRenewed _,
                    HoldFound _ -> true;
        };
    }

    /**
     * Changes the state by a fact that it {@linkplain #admits admits}.
     *
     * @param at the order's age, for its history
     */
    static void apply(OrderState order, Fact fact, long at) {
        boolean wasSettled = order.isSettled();
        switch (fact) {
            case Authorized held -> authorize(order, held, at);
            case ShopperAwaited(String reference) -> order.paymentReference = reference;
            case Reserved _ -> succeed(order, Step.STOCK, Outcome.RESERVED, at);
            case Booked(String trackingNumber) -> book(order, trackingNumber, at);
            case Confirmed booking -> {
                book(order, booking.trackingNumber(), at);
                end(order, Status.CONFIRMED, Reason.NO_REASON);
                order.charge = Charge.CHARGING;

                order.awaitsDispatch = booking.awaitsDispatch();
            }
            case Captured _ -> {
                History.add(order, Step.PAYMENT, Outcome.CAPTURED, at);
                order.charge = Charge.CHARGED;
                order.hold = Hold.HELD;
                order.trouble = order.trouble.withDismissed(false);
            }
            case Dispatched(String trackingNumber) -> {
                order.awaitsDispatch = false;
                order.trackingNumber = order.trackingNumber.isEmpty() ? trackingNumber : order.trackingNumber;
            }
            case Reached(Step step) -> reach(order, step);

            case Declined(String reference, String code) -> {
                History.add(order, Step.PAYMENT, Outcome.DECLINED, at);
                end(order, Status.REJECTED, Reason.PAYMENT_DECLINED);
                order.hold = order.waits.getPayment().hasWait() && !order.hasBeenAuthorized() ? order.hold : Hold.NONE;
                order.paymentReference = reference;
                order.declineCode = code;
            }
            case FoundShort(String lines) -> order.declineCode = lines;
            case SoldOut _ -> {
                History.add(order, Step.STOCK, Outcome.OUT_OF_STOCK, at);
                end(order, Status.REJECTED, Reason.OUT_OF_STOCK);
                order.hold = Hold.NONE;
            }
            case OutOfStock _ -> {
                History.stepEnded(order, Step.STOCK, Outcome.OUT_OF_STOCK, at);
                end(order, Status.REJECTED, Reason.OUT_OF_STOCK);
            }
            case Undeliverable _ -> {
                History.stepEnded(order, Step.SHIPPING, Outcome.UNDELIVERABLE, at);
                end(order, Status.REJECTED, Reason.UNDELIVERABLE);
            }
            case Cancelled(Reason reason) -> {
                History.add(order, order.step, Outcome.CANCELLED, at);
                end(order, Status.CANCELLED, reason);
                order.trouble = order.trouble.withoutWish();
            }
            case Reopened _ -> reopen(order);

            case Stuck(Reason reason) -> stick(order, reason, at);
            case Parked parked -> park(order, parked, at);
            case Replayed replay -> replay(order, replay, at);
            case Resumed(Step step) -> resume(order, step);
            case CaptureFailed _ -> {
                History.add(order, Step.PAYMENT, Outcome.CAPTURE_FAILED, at);
                order.charge = Charge.FAILED;
                // The usual cause is that the hold has expired.
                order.hold = Hold.UNKNOWN;
            }
            case CaptureResumed _ -> order.charge = Charge.CHARGING;
            case Dismissed(List<Step> steps) -> dismiss(order, steps, at);

            case RenewalBegan(Renewal renewal) -> beginRenewal(order, renewal, at);
            case HoldRenewed hold -> renew(order, hold);
            case HoldReleased _ -> {
                History.add(order, Step.PAYMENT, Outcome.HOLD_RELEASED, at);
                order.hold = Hold.NONE;
            }
            case NothingHeld _ -> {
                // A hold that has expired is gone all the same.
                if (order.hasBeenAuthorized()
                        || order.reason == Reason.OUT_OF_STOCK
                        || order.reason == Reason.UNDELIVERABLE) {
                    History.add(order, Step.PAYMENT, Outcome.HOLD_RELEASED, at);
                }
                order.hold = Hold.NONE;
            }
            case HoldFound(Hold hold, long holdExpiresAt) -> {
                order.hold = hold;
                order.holdExpiresAt = holdExpiresAt;
            }
        }
        if (order.free) {
            order.waivePayment();
        }
        if (!wasSettled && order.isSettled()) {
            History.complete(order);
        }
        if (order.isFinal()) {
            order.step = Step.DONE;
            order.close();
        }
    }

    /** An expiry or a reference that is known already came from a renewal, and is newer. */
    private static void authorize(OrderState order, Authorized held, long at) {
        if (order.paymentReference.isEmpty()) {
            order.paymentReference = held.reference();
        }
        if (order.isSettled()) {
            return;
        }
        if (order.hold == Hold.UNKNOWN && !order.isRenewing()) {
            order.hold = Hold.HELD;
        }
        if (order.holdExpiresAt == 0) {
            order.holdExpiresAt = held.holdExpiresAt();
        }
        succeed(order, Step.PAYMENT, Outcome.AUTHORIZED, at);
    }

    private static void book(OrderState order, String trackingNumber, long at) {
        if (!History.has(order, Outcome.BOOKED)) {
            History.stepEnded(order, Step.SHIPPING, Outcome.BOOKED, at);
        }
        order.trackingNumber = trackingNumber;
    }

    private static void succeed(OrderState order, Step step, Outcome outcome, long at) {
        History.stepEnded(order, step, outcome, at);
        reach(order, step == Step.PAYMENT ? Step.STOCK : Step.SHIPPING);
    }

    private static void reach(OrderState order, Step step) {
        if (step.getNumber() > order.step.getNumber()) {
            order.step = step;
        }
    }

    private static void end(OrderState order, Status status, Reason reason) {
        order.status = status;
        order.reason = reason;
        // A booking that was shown during a wait is undone.
        order.trackingNumber = status == Status.CONFIRMED ? order.trackingNumber : "";
    }

    private static void reopen(OrderState order) {
        order.status = Status.PENDING;
        order.step = Step.PAYMENT;
        order.charge = Charge.UNCHARGED;
        order.hold = Hold.UNKNOWN;
        order.trackingNumber = "";
        order.declineCode = "";
        order.awaitsDispatch = false;
        order.trouble = order.trouble.withDismissed(false);
        order.history = History.EMPTY;
        order.reason = Reason.NO_REASON;
    }

    private static void stick(OrderState order, Reason reason, long at) {
        History.add(order, order.step, Outcome.STUCK, at);
        order.status = Status.STUCK;
        order.reason = reason;

        order.trouble = order.trouble.withParkedClean(false);
        order.replays = order.replays.withMayRenew(false);
        spendRenewal(order);
    }

    private static void park(OrderState order, Parked parked, long at) {
        reach(order, parked.step());
        if (order.isUnderWay()) {
            stick(order, parked.reason(), at);
        }
        if (!order.isRenewing() && parked.step() == order.step) {
            order.trouble = order.trouble.withParkedClean(parked.clean());
        }
        if (parked.step() == Step.PAYMENT && parked.clean()) {
            order.hold = Hold.NONE;
        }
    }

    private static void replay(OrderState order, Replayed replay, long at) {
        if (order.isSettled()) {
            return;
        }
        History.add(order, order.step, Outcome.REPLAYED, at);
        if (order.status == Status.STUCK) {
            order.status = Status.REPLAYING;
            // A replay at payment makes its one hold there.
            order.replays = order.replays.next().withMayRenew(replay.mayRenew() && order.step != Step.PAYMENT);

        } else if (order.status == Status.CONFIRMED && replay.atPayment()) {
            // Payment makes one hold in each replay, should the capture find the last one gone.
            order.replays = order.replays.next();
        }
    }

    /** What the step may send to a provider shows before it can be sent. */
    private static void resume(OrderState order, Step step) {
        order.replays = order.replays.resumed();
        if (step == Step.PAYMENT) {
            order.hold = Hold.UNKNOWN;
        }
    }

    /** Payment makes one hold in each replay, so a renewal that only a wait has called for counts as one. */
    private static void beginRenewal(OrderState order, Renewal renewal, long at) {
        if (order.hasWaits() && !order.replays.mayRenew()) {
            History.add(order, order.step, Outcome.REPLAYED, at);
            order.replays = order.replays.next();
        }
        spendRenewal(order);
        order.replays = order.replays.renewing(renewal);
        order.trouble = order.trouble.withParkedClean(false);

        resume(order, Step.PAYMENT);
    }

    private static void spendRenewal(OrderState order) {
        if (order.waits.getMayRenew()) {
            order.waits = order.waits.toBuilder().clearMayRenew().build();
        }
    }

    private static void renew(OrderState order, HoldRenewed hold) {
        order.paymentReference = hold.reference();
        if (order.isFinal()) {
            order.holdReplaced = true;
            return;
        }
        order.hold = Hold.HELD;
        order.holdExpiresAt = hold.holdExpiresAt();
        order.replays = order.replays.resumed().withoutRenewal();
    }

    private static void dismiss(OrderState order, List<Step> steps, long at) {
        steps.forEach(step -> History.add(order, step, Outcome.DISMISSED, at));
        order.awaitsDispatch &= !steps.contains(Step.SHIPPING);
        // After any other step's dismissal the void is still to come.
        if (steps.contains(Step.PAYMENT) && !order.isSettled()) {
            order.trouble = order.trouble.withDismissed(true);
            // Recovery parks a capture without failing it.
            order.charge = order.charge == Charge.CHARGING ? Charge.FAILED : order.charge;
            order.hold = order.hold == Hold.HELD ? Hold.UNKNOWN : order.hold;
        }
    }
}
