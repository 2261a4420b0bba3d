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

/** Cancels an intent. That is final, so a void in doubt is settled by sending it again. */
record VoidAction(Intents intents, LostHolds lost) implements Action {
    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) {
        Optional<Plan> hold = Intents.holdOf(call, earlier).flatMap(Attempt::plan);
        return hold.isPresent() ? hold.get() : Verdict.of("nothing");
    }

    @Override
    public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
        return lost.putBack(call);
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
        return Verdict.of(Holds.wasCaptured(intent) && !Holds.wasTakenBack(intent) ? "already_captured" : "voided");
    }

    @Override
    public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
        return intents.finish(plan, this);
    }
}
