package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import com.stripe.param.PaymentIntentRetrieveParams;
import com.stripe.service.PaymentIntentService;
import java.util.List;
import java.util.Optional;
import larkspur.adapter.Action;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.Verdict;

/** What the actions on a PaymentIntent share. */
record Intents(PaymentIntentService service, Account account) {
    /** The fields of plans. */
    static final String INTENT = "intent";

    static final String AMOUNT = "amount";

    /** The authorization that a capture, a void or a resume names, if it succeeded or waited for its shopper. */
    static Optional<Attempt> holdOf(Call call, List<Attempt> earlier) {
        return earlier.stream()
                .filter(attempt -> attempt.key().equals(call.text("of"))
                        && (attempt.ended("authorized") || attempt.ended("action_required")))
                .findFirst();
    }

    PaymentIntent read(Plan plan) throws ProviderFailure {
        try {
            return service.retrieve(
                    plan.get(INTENT),
                    PaymentIntentRetrieveParams.builder()
                            .addExpand("latest_charge")
                            .build());
        } catch (StripeException e) {
            throw failureOf(e);
        }
    }

    /** The intent as it is after Stripe has turned a change down, which its state may explain. Any other error is thrown. */
    PaymentIntent readAfter(StripeException refusal, Plan plan) throws ProviderFailure {
        if (Failures.causeOf(refusal) != Failures.Cause.REQUEST) {
            throw Failures.of(refusal);
        }
        return read(plan);
    }

    /** Returns only an intent that has been cancelled or captured. A cancelled one refuses a confirmation that is still on its way. */
    PaymentIntent cancel(Plan plan) throws ProviderFailure {
        PaymentIntent intent;
        try {
            intent = service.cancel(plan.get(INTENT));
        } catch (StripeException e) {
            intent = readAfter(e, plan);
            if (!isPastCancelling(intent) && Status.of(intent) != Status.PROCESSING) {
                throw new ProviderFailure(
                        ProviderFailure.Kind.UNDECIDED,
                        intent.getId() + " can't be cancelled: " + Failures.describe(e));
            }
        }
        if (!isPastCancelling(intent)) {
            throw Failures.unfinished(intent);
        }
        return intent;
    }

    private static boolean isPastCancelling(PaymentIntent intent) {
        return Status.of(intent) == Status.CANCELED || Status.of(intent) == Status.SUCCEEDED;
    }

    /** Repeats a change that can't happen twice. If it fails although the intent can be read, an operator may have to look. */
    Optional<Verdict> finish(Plan plan, Action action) throws ProviderFailure {
        try {
            return Optional.of(action.execute(plan));
        } catch (ProviderFailure failure) {
            if (failure.kind() == ProviderFailure.Kind.UNAVAILABLE) {
                read(plan);
            }
            throw failure.afterARead();
        }
    }

    /** For a request about one order's objects. Another account's key would be told that none of them exists. */
    ProviderFailure failureOf(StripeException e) throws ProviderFailure {
        if (Failures.causeOf(e) != Failures.Cause.REQUEST) {
            return Failures.of(e);
        }
        account.verifyKey();
        return new ProviderFailure(ProviderFailure.Kind.UNDECIDED, Failures.describe(e));
    }
}
