package larkspur.adapter.stripe;

import com.stripe.exception.CardException;
import com.stripe.exception.InvalidRequestException;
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
record Intents(PaymentIntentService service) {
    /** The fields of plans. */
    static final String INTENT = "intent";

    static final String AMOUNT = "amount";

    /** The fields of an intent's metadata. */
    static final String ORDER = "larkspur_order";

    static final String KEY = "larkspur_key";

    interface Change {
        PaymentIntent apply(String id) throws StripeException;
    }

    /** The authorization that a capture or a void names, if it succeeded. */
    static Optional<Attempt> holdOf(Call call, List<Attempt> earlier) {
        return earlier.stream()
                .filter(attempt -> attempt.key().equals(call.text("of")) && attempt.ended("authorized"))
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
            throw Failures.of(e);
        }
    }

    /** Repeats a change that can't happen twice. If it fails although the intent can be read, an operator may have to look. */
    Optional<Verdict> finish(Plan plan, Action action) throws ProviderFailure {
        try {
            return Optional.of(action.execute(plan));
        } catch (ProviderFailure failure) {
            read(plan);
            throw failure.afterARead();
        }
    }

    /** Returns the intent as it is afterwards, also if its state didn't allow the change. */
    PaymentIntent change(Plan plan, Change change) throws ProviderFailure {
        try {
            return change.apply(plan.get(INTENT));
        } catch (InvalidRequestException | CardException _) {
            return read(plan);
        } catch (StripeException e) {
            throw Failures.of(e);
        }
    }
}
