package larkspur.adapter.stripe;

import com.stripe.model.PaymentIntent;
import java.util.List;
import java.util.Optional;
import larkspur.adapter.Action;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.Verdict;

/**
 * Reads what has become of an intent that waited for its shopper. It changes nothing, so it never needs a plan. A browser could confirm
 * a declined intent again, but the nodes void it before they go on.
 */
record ResumeAction(Intents intents, Reconciler reconciler) implements Action {
    @Override
    public Verdict prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
        Optional<Plan> plan = Intents.holdOf(call, earlier).flatMap(Attempt::plan);
        if (plan.isEmpty()) {
            return AuthorizeAction.declined("payment_canceled");
        }
        PaymentIntent intent = intents.read(plan.get());
        return AuthorizeAction.verdictOf(intent).orElseGet(() -> switch (Status.of(intent)) {
            case CANCELED -> AuthorizeAction.declined(intent.getId(), "payment_canceled");
            // The bank has granted only a part of the amount.
            case REQUIRES_CAPTURE -> AuthorizeAction.declined(intent.getId(), "insufficient_funds");
            default -> AuthorizeAction.actionRequired(intent);
        });
    }

    @Override
    public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
        return reconciler.reconcile(call);
    }

    @Override
    public Verdict execute(Plan plan) {
        throw new IllegalStateException("A resume has no plan");
    }

    @Override
    public Optional<Verdict> settle(Plan plan) {
        return Optional.of(execute(plan));
    }
}
