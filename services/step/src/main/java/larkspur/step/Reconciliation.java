package larkspur.step;

import java.util.Optional;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.Ledger.Effect;
import larkspur.events.v1.ProviderRequest;
import larkspur.rules.Bytes;
import larkspur.rules.CallKeys;
import larkspur.rules.v1.Call;
import larkspur.rules.v1.Verdict;

/** Decides what becomes of a call when the providers may be ahead of the step that makes it. */
final class Reconciliation {
    sealed interface Finding {}

    /** The call, or one that stands for it, has been made under the verdict's key. */
    record Made(ProviderRequest request, Verdict verdict) implements Finding {}

    /** It has not been made. */
    record Due(ProviderRequest request) implements Finding {}

    /** The order has ended, and no forward call may be made for it. */
    record Ended(boolean declined) implements Finding {}

    /** This undo was to make way for a new hold. That hold exists, or the old one has been captured. */
    record Overtaken() implements Finding {}

    private final Effect effect;
    private final Ledger ledger;
    private final long now;
    private final int incarnation;

    Reconciliation(Effect effect, Ledger ledger, long now, int incarnation) {
        this.incarnation = incarnation;
        this.effect = effect;
        this.ledger = ledger;
        this.now = now;
    }

    /** @param ended whether the step has heard that the order has ended */
    Finding of(Call call, boolean ended) {
        ProviderRequest request = Bytes.decode(ProviderRequest.parser(), call.getRequest());
        if (call.getOperation().equals(effect.operation)) {
            return effect == Effect.HOLD ? authorization(call, request) : warehouseCall(request);
        }
        // The effect may have been made again under another key.
        Optional<Verdict> made = ledger.made(effect);
        ProviderRequest latest = request.toBuilder()
                .setOf(made.map(Verdict::getKey).orElse(request.getOf()))
                .build();
        if (!call.getOperation().equals(effect.undo)) {
            return madeOrDue(ledger.capture(), latest);
        }
        if (ended) {
            return madeOrDue(ledger.undone(effect), latest);
        }
        boolean overtaken = ledger.capture().isPresent() || (isHoldLive() && !latest.equals(request));
        return overtaken
                ? new Overtaken()
                : madeOrDue(
                        ledger.undone(effect).filter(_ -> latest.equals(request)),
                        ledger.undone(effect).isEmpty() ? latest : request);
    }

    /** An authorization from before this call's key is one that the step knows, and has had voided. */
    private Finding authorization(Call call, ProviderRequest request) {
        if (!isHoldLive() && request.getRenewedIn() == incarnation && !ledger.isRenewalDeclined()) {
            // The operator has asked since the restore, and so not for any hold that the ledger has.
            return new Due(request);
        }
        Ledger unknown = isHoldLive()
                ? ledger
                : ledger.only(verdict -> verdict.getKey().equals(call.getKey())
                        || CallKeys.triesIn(verdict.getKey(), call) >= call.getTries());
        return madeOrDue(
                unknown.outcome(effect)
                        .map(verdict -> verdict.toBuilder()
                                .setExpiresAt(ledger.holdExpiresAt())
                                .build()),
                request);
    }

    private Finding warehouseCall(ProviderRequest request) {
        return ledger.isCalledOff()
                ? new Ended(ledger.isRenewalDeclined())
                : madeOrDue(
                        ledger.outcome(effect),
                        request.toBuilder()
                                .setHoldExpiresAt(ledger.holdExpiresAt())
                                .build());
    }

    private boolean isHoldLive() {
        return !Holds.hasExpired(ledger.holdExpiresAt(), now);
    }

    private static Finding madeOrDue(Optional<Verdict> verdict, ProviderRequest request) {
        return verdict.<Finding>map(found -> new Made(request, found)).orElseGet(() -> new Due(request));
    }
}
