package larkspur.adapter.stripe;

import com.stripe.exception.CardException;
import com.stripe.exception.InvalidRequestException;
import com.stripe.exception.StripeException;
import com.stripe.model.Refund;
import com.stripe.model.StripeCollection;
import com.stripe.net.RequestOptions;
import com.stripe.param.RefundCreateParams;
import com.stripe.param.RefundListParams;
import com.stripe.service.RefundService;
import java.time.Duration;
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

/**
 * Refunds part or all of an order's capture. Refunds add up and none can be called off, so each has one idempotency key at Stripe through
 * all its calls, and its id in its metadata.
 */
record RefundAction(RefundService refunds) implements Action {
    /** The field of both the plan and the metadata. */
    private static final String REFUND = "larkspur_refund";

    /** Stripe may forget a key after 24 hours, and would then pay a repeat. */
    private static final Duration SAFE_TO_REPEAT = Duration.ofHours(23);

    private static final Verdict NOT_REFUNDED = Verdict.of("not_refunded");

    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
        Optional<Plan> capture = earlier.stream()
                .filter(attempt -> attempt.ended("captured") || attempt.ended("already_captured"))
                .flatMap(attempt -> attempt.plan().stream())
                .findFirst();
        OptionalLong amount = Amounts.of(call);
        if (capture.isEmpty() || amount.isEmpty()) {
            return NOT_REFUNDED;
        }
        Plan plan = new Plan(Map.of(
                Intents.INTENT,
                capture.get().get(Intents.INTENT),
                Intents.AMOUNT,
                Long.toString(amount.getAsLong()),
                REFUND,
                call.text("refund")));
        Optional<Refund> made = find(plan);
        if (made.isPresent()) {
            return verdictOf(plan, made.get());
        }
        if (earlier.stream()
                .anyMatch(
                        attempt -> attempt.verdict().isEmpty() && attempt.plan().equals(Optional.of(plan)))) {
            throw undecided(plan, "an earlier call for it is in doubt");
        }
        return plan;
    }

    @Override
    public Verdict execute(Plan plan) throws ProviderFailure {
        RefundCreateParams refund = RefundCreateParams.builder()
                .setPaymentIntent(plan.get(Intents.INTENT))
                .setAmount(Long.valueOf(plan.get(Intents.AMOUNT)))
                .putMetadata(REFUND, plan.get(REFUND))
                .build();
        String key = plan.get(Intents.INTENT) + "/" + plan.get(REFUND);
        try {
            return verdictOf(
                    plan,
                    refunds.create(
                            refund,
                            RequestOptions.builder().setIdempotencyKey(key).build()));
        } catch (InvalidRequestException | CardException e) {
            // A 404 shows a key of another account, which knows nothing of this refund.
            if (Failures.statusOf(e) == 404) {
                throw Failures.of(e);
            }
            return NOT_REFUNDED;
        } catch (StripeException e) {
            // Stripe repeats a 500 for as long as it keeps the key, and may yet finish the work behind it.
            throw Failures.statusOf(e) == 500 ? undecided(plan, Failures.describe(e)) : Failures.of(e);
        }
    }

    @Override
    public Optional<Verdict> settle(Plan plan, Duration age) throws ProviderFailure {
        Optional<Refund> made = find(plan);
        if (made.isEmpty() && age.compareTo(SAFE_TO_REPEAT) > 0) {
            throw undecided(plan, "Stripe doesn't list it, and it is too old to be sent again");
        }
        return Optional.of(made.isPresent() ? verdictOf(plan, made.get()) : execute(plan));
    }

    /** Lists, since Stripe's search lags. The library's own paging would turn a failure into an unchecked exception. */
    private Optional<Refund> find(Plan plan) throws ProviderFailure {
        RefundListParams.Builder query = RefundListParams.builder()
                .setPaymentIntent(plan.get(Intents.INTENT))
                .setLimit(100L);
        try {
            while (true) {
                StripeCollection<Refund> page = refunds.list(query.build());
                Optional<Refund> found = page.getData().stream()
                        .filter(refund -> refund.getMetadata() != null
                                && plan.get(REFUND).equals(refund.getMetadata().get(REFUND)))
                        .findFirst();
                if (found.isPresent() || !page.getHasMore()) {
                    return found;
                }
                query.setStartingAfter(page.getData().getLast().getId());
            }
        } catch (StripeException e) {
            throw Failures.of(e);
        }
    }

    private static Verdict verdictOf(Plan plan, Refund refund) throws ProviderFailure {
        return switch (refund.getStatus()) {
            case "succeeded" -> Verdict.of("refunded");
            case "failed", "canceled" -> NOT_REFUNDED;
            default -> throw undecided(plan, refund.getId() + " has the status " + refund.getStatus());
        };
    }

    private static ProviderFailure undecided(Plan plan, String cause) {
        return new ProviderFailure(
                ProviderFailure.Kind.UNDECIDED,
                "refund %s of %s has no outcome yet: %s".formatted(plan.get(REFUND), plan.get(Intents.INTENT), cause));
    }
}
