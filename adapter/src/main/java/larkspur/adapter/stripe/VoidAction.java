package larkspur.adapter.stripe;

import com.stripe.model.PaymentIntent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.adapter.Action;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Plan;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.Verdict;

/** Cancels an intent. That is final, so a void in doubt is settled by sending it again. */
record VoidAction(Intents intents, Reconciler reconciler, Plans plans) implements Action {
    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) {
        Optional<Plan> hold = Intents.holdOf(call, earlier).flatMap(Attempt::plan);
        if (hold.isEmpty()) {
            return Verdict.of("nothing");
        }
        Map<String, String> plan =
                new HashMap<>(Map.of(Intents.INTENT, hold.get().get(Intents.INTENT)));
        Amounts.ofLastCapture(plans, call.order()).ifPresent(total -> plan.put(Intents.AMOUNT, Long.toString(total)));
        return new Plan(plan);
    }

    @Override
    public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
        return reconciler.reconcile(call);
    }

    @Override
    public Verdict execute(Plan plan) throws ProviderFailure {
        PaymentIntent intent;
        try {
            intent = intents.cancel(plan);
        } catch (ProviderFailure failure) {
            // While a void is tried again, a replay that waits for it blames an outage.
            throw failure.kind() == ProviderFailure.Kind.UNDECIDED
                    ? ProviderFailure.refusal("intent_not_cancelable", String.valueOf(failure.getMessage()))
                    : failure;
        }
        String total = plan.fields().get(Intents.AMOUNT);
        return Holds.wasCaptured(intent)
                        && !Holds.wasTakenBack(
                                intent, total == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(total)))
                ? Verdict.of("already_captured").with("payment_reference", intent.getId())
                : Verdict.of("voided");
    }

    @Override
    public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
        return intents.finish(plan, this);
    }
}
