package larkspur.intake.orders;

import larkspur.events.Effect;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Hold;
import larkspur.rules.CallKey;

/**
 * What the providers show of a stuck order that its own state can't explain, and that an operator must therefore have caused in a time
 * which a restore has forgotten. After a plain restart there is no such thing, and so the order stays stuck.
 */
final class ForgottenWork {
    private final OrderState order;
    private final Ledger ledger;
    private final long now;

    ForgottenWork(OrderState order, Ledger ledger, long now) {
        this.order = order;
        this.ledger = ledger;
        this.now = now;
    }

    /** A decline under a key that payment gave up in doubt is one that nobody heard, and it ends nothing. */
    Ledger withoutUnheardDeclines() {
        if ((!order.isRenewing() && order.step != Step.PAYMENT) || ledger.isUndoneByIntake()) {
            return ledger;
        }
        return order.nextTry() != 0 ? ledger.withoutDeclinesBefore(nextKey()) : ledger.withoutDeclines();
    }

    /** The same, but a decline stays unless it is certain that nobody heard it. */
    Ledger withDeclinesThatMayBeHeard() {
        return order.nextTry() == 0 ? ledger : withoutUnheardDeclines();
    }

    /** Whether the providers show more than the call at which the order is stuck can explain, even if that was in doubt. */
    boolean showsReplay() {
        if (ledger.wasConfirmed() || isDecidedAndRenewed()) {
            return true;
        }
        if (hasUnreadNews()) {
            return false;
        }
        // If the step was behind when it gave up, what the providers show may be work from before that. So only an
        // ending counts, of which the customer may have been told.
        if (order.nextTry() == 0) {
            return !order.isRenewing() && (isBookedByALaterStep() || (order.unsentFromTry != 0 && hasEndedUnasked()));
        }
        if (order.isRenewing()) {
            return hasLaterHold();
        }
        return switch (order.step) {
            case PAYMENT ->
                ledger.outcome(Effect.RESERVATION).isPresent()
                        || ledger.authorizationsSince(nextKey()).isRejected(Effect.HOLD)
                        || (order.hold == Hold.NONE
                                && (ledger.hasUnreversedHold() || !Holds.hasExpired(ledger.holdExpiresAt(), now)));
            case STOCK -> ledger.outcome(Effect.BOOKING).isPresent() || wasCalledSince(Effect.RESERVATION);
            case SHIPPING, DONE, UNRECOGNIZED -> wasCalledSince(Effect.BOOKING) || ledger.isReleasedAsUndeliverable();
        };
    }

    /** Payment itself voids an authorization that it is unsure of, a hold that it renews, and that of an order that is turned down. */
    boolean showsVoid() {
        if (ledger.undone(Effect.HOLD).isEmpty()
                || order.isRenewing()
                || order.holdExpiresAt == Holds.GONE
                || ledger.isRejected(Effect.RESERVATION)
                || ledger.isRejected(Effect.BOOKING)) {
            return false;
        }
        return order.step != Step.PAYMENT || hasLaterHold() || hasHoldUnasked();
    }

    /** With no call in doubt, payment knows of no such hold, and so has not voided it since the restore. */
    private boolean hasHoldUnasked() {
        return order.parkedClean
                && order.unsentFromTry != 0
                && ledger.hasHoldSince(CallKey.after(order.unsentFromTry - 1));
    }

    /** Intake has parked news of the steps, which may be any distance ahead of the order's own step. */
    private boolean hasUnreadNews() {
        return order.letters.stream().anyMatch(letter -> letter.getStep() == Step.DONE);
    }

    /** The warehouse has had its last word, and the hold that intake knows has been replaced, which only a replay does. */
    private boolean isDecidedAndRenewed() {
        return !order.isRenewing()
                && order.holdExpiresAt > Holds.GONE
                && (ledger.made(Effect.BOOKING).isPresent() || ledger.isTurnedDown())
                && ledger.hasReplacedHold(order.holdExpiresAt)
                && (ledger.holdExpiresAt() != Holds.GONE || ledger.isTurnedDown());
    }

    private boolean isBookedByALaterStep() {
        return order.step.getNumber() < Step.SHIPPING_VALUE
                && ledger.made(Effect.BOOKING).isPresent();
    }

    /** Whether a call that no step knows of has ended the order. */
    private boolean hasEndedUnasked() {
        CallKey unsent = CallKey.after(order.unsentFromTry - 1);
        return switch (order.step) {
            case PAYMENT ->
                ledger.authorizationsSince(unsent).isRejected(Effect.HOLD)
                        || ledger.isRejected(Effect.RESERVATION)
                        || ledger.isRejected(Effect.BOOKING);
            case STOCK ->
                ledger.isRejected(Effect.BOOKING)
                        || (ledger.isRejected(Effect.RESERVATION) && wasCalledSince(Effect.RESERVATION, unsent));
            case SHIPPING, DONE, UNRECOGNIZED -> wasCalledSince(Effect.BOOKING, unsent);
        };
    }

    private boolean wasCalledSince(Effect effect) {
        return order.parkedClean ? ledger.outcome(effect).isPresent() : wasCalledSince(effect, nextKey());
    }

    /** A void after a rejection shows that the step has heard it. */
    private boolean wasCalledSince(Effect effect, CallKey unsent) {
        return ledger.callsSince(effect, unsent).outcome(effect).isPresent()
                || (ledger.undone(Effect.HOLD).isPresent() && ledger.isRejected(effect));
    }

    private boolean hasLaterHold() {
        return order.nextTry() != 0 && ledger.hasHoldSince(nextKey());
    }

    private CallKey nextKey() {
        return CallKey.after(order.nextTry() - 1);
    }
}
