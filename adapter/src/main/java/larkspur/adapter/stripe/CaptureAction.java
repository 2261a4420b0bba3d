package larkspur.adapter.stripe;

import com.stripe.model.PaymentIntent;
import com.stripe.param.PaymentIntentCaptureParams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.adapter.Action;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.Verdict;

/** Captures an intent. Stripe does that only once, so a capture in doubt is settled by sending it again. */
record CaptureAction(Intents intents, LostHolds lost) implements Action {
    private static final Verdict CAPTURED = Verdict.of("captured");
    private static final Verdict NO_HOLD = Verdict.of("no_hold");

    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) {
        Optional<Attempt> hold = Intents.holdOf(call, earlier);
        if (hold.isPresent() && hold.get().plan().isEmpty()) {
            // A total of zero has no intent.
            return call.amount() == 0 ? CAPTURED : NO_HOLD;
        }
        OptionalLong amount = Amounts.of(call);
        if (hold.isEmpty() || amount.isEmpty()) {
            return NO_HOLD;
        }
        String intent = hold.get().plan().orElseThrow().get(Intents.INTENT);
        return new Plan(Map.of(Intents.INTENT, intent, Intents.AMOUNT, Long.toString(amount.getAsLong())));
    }

    @Override
    public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
        return lost.searched(call.order());
    }

    @Override
    public Verdict execute(Plan plan) throws ProviderFailure {
        PaymentIntentCaptureParams amount = PaymentIntentCaptureParams.builder()
                .setAmountToCapture(Long.valueOf(plan.get(Intents.AMOUNT)))
                .build();
        PaymentIntent intent = intents.change(plan, id -> intents.service().capture(id, amount));
        return switch (intent.getStatus()) {
            case "succeeded" -> CAPTURED;
            case "canceled", "requires_payment_method" -> NO_HOLD;
            default -> throw Failures.unfinished(intent);
        };
    }

    @Override
    public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
        return intents.finish(plan, this);
    }
}
