package larkspur.step;

import java.util.Objects;
import java.util.Optional;
import larkspur.events.CallRequest;
import larkspur.events.Effect;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.Mark;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.v1.Verdict;

/** Decides what becomes of a call when the providers may be ahead of the step that makes it. */
final class Reconciliation {
    sealed interface Finding {}

    /** The call, or one that stands for it, has been made under the verdict's key. */
    record Made(CallRequest request, Verdict verdict) implements Finding {}

    /** It has not been made. */
    record Due(CallRequest request) implements Finding {}

    /** The order has ended, and no forward call may be made for it. */
    record Ended(boolean declined) implements Finding {}

    /** This undo was to make way for a new hold. That hold exists, or the old one has been captured. */
    record Overtaken() implements Finding {}

    /** An operator has given up the capture that this call leads to. */
    record Dismissed() implements Finding {}

    private final Effect effect;
    private final Ledger ledger;
    private final long now;
    private final int incarnation;
    private final boolean confirmed;

    Reconciliation(OpenStep step, Ledger ledger) {
        this.effect = step.rules.effect();
        this.confirmed = step.hold.confirmed();
        this.ledger = ledger;
        this.now = step.providerMillis();
        this.incarnation = step.tx.incarnation();
    }

    /** @param ended whether the step has heard that the order has ended */
    Finding of(Call call, boolean ended) {
        CallRequest request = CallRequest.in(call);
        if (confirmed && call.operation() != effect.undo && ledger.isDismissed()) {
            return new Dismissed();
        }
        if (confirmed && ended && call.operation() == effect.undo) {
            // The mark of a dismissal, which is aimed at no hold.
            return new Due(request);
        }
        if (call.operation() == effect.operation) {
            return effect == Effect.HOLD ? authorization(call, request) : warehouseCall(call, request);
        }
        // The effect may have been made again under another key.
        CallKey aim = Objects.requireNonNull(request.of());
        CallRequest latest = ledger.made(effect)
                .map(Verdict::getKey)
                .filter(key -> !key.equals(aim.text(ledger.order(), effect.operation)))
                .map(key -> request.aimedAt(new CallKey(0, key)))
                .orElse(request);
        if (call.operation() != effect.undo) {
            return madeOrDue(ledger.capture(), latest);
        }
        if (effect == Effect.HOLD && !isHoldLive() && ledger.made(effect).isPresent() && !ledger.hasHoldSince(aim)) {
            // That authorization may still be on its way, and only a void that names it can stop it.
            return new Due(request);
        }
        if (ended) {
            // An earlier undo may have done the work, but doesn't say why the order has ended.
            boolean unmarked = Mark.of(call.key().tries())
                    .filter(mark -> !ledger.has(mark))
                    .isPresent();
            return madeOrDue(ledger.undone(effect).filter(_ -> !unmarked), latest);
        }
        boolean overtaken = ledger.capture().isPresent() || (isHoldLive() && !latest.equals(request));
        return overtaken
                ? new Overtaken()
                : madeOrDue(
                        ledger.undone(effect).filter(_ -> latest.equals(request)),
                        ledger.undone(effect).isEmpty() ? latest : request);
    }

    /** A hold from before this call's key is one that the step knows, and has had voided. */
    private Finding authorization(Call call, CallRequest request) {
        if (!confirmed && ledger.isUndoneByIntake()) {
            return new Ended(ledger.isCalledOffByDecline());
        }
        if (ledger.isRejected(effect)) {
            // The step may have given that key up unheard, but the customer may have been told since the copy.
            return madeOrDue(ledger.latestAuthorization(), request);
        }
        boolean declined = !confirmed
                && ledger.authorizationsSince(call.key()).outcome(effect).isPresent()
                && ledger.isCalledOff();
        if (!isHoldLive() && request.renewedIn() == incarnation && !declined) {
            // The operator has asked since the restore, and so not for any hold that the ledger has.
            return new Due(request);
        }
        Ledger unknown = isHoldLive() ? ledger : ledger.authorizationsSince(call.key());
        return madeOrDue(
                (declined ? unknown.latestAuthorization() : unknown.outcome(effect))
                        .map(verdict -> verdict.toBuilder()
                                .setExpiresAt(ledger.holdExpiresAt())
                                .build()),
                request);
    }

    private Finding warehouseCall(Call call, CallRequest request) {
        if (ledger.isCalledOff()) {
            return new Ended(ledger.isCalledOffByDecline());
        }
        // The booking of an order that was confirmed stands, whatever has become of its hold.
        boolean stands = ledger.wasConfirmed() || (isBookingForgotten(call) && ledger.holdExpiresAt() != Holds.GONE);
        return madeOrDue(ledger.outcome(effect), request.withHoldUntil(stands ? 0 : ledger.holdExpiresAt()));
    }

    /** Only a restore leaves a booking that the step has not asked for. It confirmed the order then, even if no capture got through. */
    private boolean isBookingForgotten(Call call) {
        return effect == Effect.BOOKING
                && ledger.made(effect)
                        .filter(booking -> !ledger.isAnswerTo(call, booking))
                        .isPresent();
    }

    private boolean isHoldLive() {
        return !Holds.hasExpired(ledger.holdExpiresAt(), now);
    }

    private static Finding madeOrDue(Optional<Verdict> verdict, CallRequest request) {
        return verdict.<Finding>map(found -> new Made(request, found)).orElseGet(() -> new Due(request));
    }
}
