package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import com.stripe.param.PaymentIntentCaptureParams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import larkspur.adapter.Action;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.ProviderFailure.Kind;
import larkspur.adapter.Verdict;

/**
 * Captures an intent. Stripe does that only once, so a capture in doubt is settled by sending it again. Somebody may have captured the intent by
 * hand, so the verdict goes by the amount that Stripe has received.
 */
record CaptureAction(Intents intents, Reconciler reconciler) implements Action {
    private static final Verdict CAPTURED = Verdict.of("captured");
    private static final Verdict NO_HOLD = Verdict.of("no_hold");

    /** Stripe can refuse a hold that has expired before it has cancelled the intent. */
    private static final Set<String> EXPIRED =
            Set.of("capture_charge_authorization_expired", "charge_expired_for_capture");

    private static final Set<String> AMOUNT_REFUSED = Set.of("amount_too_small", "amount_too_large");

    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
        Optional<Attempt> hold = Intents.holdOf(call, earlier);
        if (hold.isPresent() && hold.get().plan().isEmpty()) {
            // A total of zero has no intent.
            return call.amount() == 0 ? CAPTURED : NO_HOLD;
        }
        if (hold.isEmpty()) {
            return NO_HOLD;
        }
        long amount = Amounts.of(call).orElseThrow(() -> unsupportedAmount("its units can't express that amount"));
        return planOf(hold.get().plan().orElseThrow().get(Intents.INTENT), amount);
    }

    /** Release 0.6.0 may settle the plan, and marks the intent only if the plan says "amended". */
    static Plan planOf(String intent, long amount) {
        return new Plan(Map.of(Intents.INTENT, intent, Intents.AMOUNT, Long.toString(amount), "amended", "true"));
    }

    @Override
    public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
        return reconciler.reconcile(call);
    }

    @Override
    public Verdict execute(Plan plan) throws ProviderFailure {
        long amount = Long.parseLong(plan.get(Intents.AMOUNT));
        PaymentIntentCaptureParams.Builder capture = PaymentIntentCaptureParams.builder()
                .setAmountToCapture(amount)
                .putMetadata(Metadata.CAPTURED, Long.toString(amount));
        PaymentIntent intent;
        try {
            intent = intents.service().capture(plan.get(Intents.INTENT), capture.build());
        } catch (StripeException e) {
            return judgeRefusal(intents.readAfter(e, plan), amount, e);
        }
        // Stripe has carried out this very request, so an answer that names no amount needs none.
        return Status.of(intent) == Status.SUCCEEDED && Holds.captured(intent).isEmpty()
                ? CAPTURED
                : verdictOf(intent, amount);
    }

    /** A capture that Stripe can never make has its key closed, and the next key is refused. */
    @Override
    public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
        try {
            return intents.finish(plan, this);
        } catch (ProviderFailure failure) {
            if (failure.kind() != Kind.REFUSED) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** Only a plan that Stripe has refused for its amount is called off, and Stripe refuses every copy of its request. */
    @Override
    public void callOff(Plan plan) {}

    private static Verdict judgeRefusal(PaymentIntent intent, long amount, StripeException refusal)
            throws ProviderFailure {
        if (Status.of(intent) != Status.REQUIRES_CAPTURE || Holds.wasCaptured(intent)) {
            return verdictOf(intent, amount);
        }
        if (EXPIRED.contains(String.valueOf(refusal.getCode()))) {
            return NO_HOLD;
        }
        if (AMOUNT_REFUSED.contains(String.valueOf(refusal.getCode()))) {
            throw unsupportedAmount(Failures.describe(refusal));
        }
        throw new ProviderFailure(Kind.UNDECIDED, Failures.describe(refusal));
    }

    /** The hold stands, so "no_hold" would be untrue, and would have a replay void it. */
    private static ProviderFailure unsupportedAmount(String cause) {
        return ProviderFailure.refusal(
                "unsupported_amount",
                "Stripe can't capture the order's total, and its hold stands. Settle it in Stripe's Dashboard and dismiss it: "
                        + cause);
    }

    private static Verdict verdictOf(PaymentIntent intent, long amount) throws ProviderFailure {
        if (!Holds.wasCaptured(intent)) {
            if (Status.of(intent).hasEnded()) {
                return NO_HOLD;
            }
            throw Failures.unfinished(intent);
        }
        long captured = Holds.captured(intent)
                .orElseThrow(() -> new ProviderFailure(
                        Kind.UNDECIDED, intent.getId() + " has been captured, and shows no amount"));
        if (captured == amount || Holds.kept(intent).equals(Optional.of(amount))) {
            return CAPTURED;
        }
        if (Holds.wasTakenBack(intent, OptionalLong.of(amount))) {
            return NO_HOLD;
        }
        throw ProviderFailure.refusal(
                "captured_for_another_amount",
                ("%s was captured for %d outside Larkspur, and its order's total is %d. Refund that capture in Stripe's"
                                + " Dashboard and replay the order, or settle the difference and dismiss it")
                        .formatted(intent.getId(), captured, amount));
    }
}
