package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import com.stripe.model.Refund;
import com.stripe.net.LiveStripeResponseGetter;
import com.stripe.net.RequestOptions;
import com.stripe.param.RefundCreateParams;
import com.stripe.service.RefundService;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import larkspur.adapter.Action;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Claims;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.Verdict;
import larkspur.adapter.stripe.RefundList.Listing;

/**
 * Refunds part or all of an order's capture. Refunds add up and none can be called off, so each has one idempotency key at Stripe through
 * all its calls, and its id in its metadata.
 *
 * <p>Stripe forgets that key after a day, and a request that had no answer may execute later still. So no second request follows such a one,
 * unless the charge is too small to pay both.
 *
 * @param options gives all the settings of a request with that idempotency key
 */
record RefundAction(
        RefundList refunds,
        Intents intents,
        Reconciler reconciler,
        Claims claims,
        Function<String, RequestOptions> options)
        implements Action {
    /** The plan's field for the refund's id. */
    private static final String REFUND = "larkspur_refund";

    /** That of the refund's first note, so that all its tries have the same metadata. */
    private static final String MEMO = "memo";

    /** The plan's deadline. It is on Stripe's clock, since the clocks of a suspended machine may stand still. */
    private static final String SEND_BEFORE = "send_before";

    /** Stripe may forget a key after 24 hours, and would then pay a repeat. */
    private static final Duration SAFE_TO_REPEAT = Duration.ofHours(23);

    /** What keeps the plan from being paid twice. Plans of release 0.4.0 lack it, and may have been sent without a claim. */
    private static final String GUARD = "guard";

    /** The refund is more than half of the charge, so Stripe refuses a second. */
    private static final String BY_TOTAL = "total";

    private static final String BY_CLAIM = "claim";

    /** Stripe had the refund already, so the plan only waits for its outcome. */
    private static final String ALREADY_MADE = "made";

    /** With these, Stripe turns a request away before it does anything. A gateway can give even a 503 for one that it has passed on. */
    private static final Set<Integer> TURNED_AWAY = Set.of(401, 403, 404, 409, 429);

    private static final String REFUNDED = "refunded";
    private static final Verdict NOT_REFUNDED = Verdict.of("not_refunded");

    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
        Optional<Plan> capture = captureOf(call, earlier);
        OptionalLong amount = Amounts.of(call);
        if (capture.isEmpty() || amount.isEmpty()) {
            return NOT_REFUNDED;
        }
        String intent = capture.get().get(Intents.INTENT);
        String id = call.text("refund");
        Listing listing = refunds.find(intent, id);
        long charged = Long.parseLong(capture.get().get(Intents.AMOUNT));
        Map<String, String> fields = new HashMap<>(Map.of(
                Intents.INTENT,
                intent,
                Intents.AMOUNT,
                Long.toString(amount.getAsLong()),
                REFUND,
                id,
                GUARD,
                listing.refund().isPresent() ? ALREADY_MADE : amount.getAsLong() > charged / 2 ? BY_TOTAL : BY_CLAIM,
                SEND_BEFORE,
                listing.at().plus(SAFE_TO_REPEAT).toString()));
        reconciler.plans().firstMemo(call.order(), Reconciler.nameInKeys(id)).ifPresent(memo -> fields.put(MEMO, memo));
        Plan plan = new Plan(fields);
        if (listing.refund().isPresent()) {
            // A pending refund keeps this key, so that the nodes ask about it by look-ups.
            return isPending(listing.refund().get())
                    ? plan
                    : verdictOf(plan, listing.refund().get());
        }
        if (earlier.stream()
                .filter(attempt -> attempt.verdict().isEmpty())
                .flatMap(attempt -> attempt.plan().stream())
                .anyMatch(inDoubt -> id.equals(inDoubt.fields().get(REFUND)))) {
            throw undecided(plan, "an earlier call for it is in doubt");
        }
        return plan;
    }

    /**
     * Empty only if Stripe shows that the order is uncharged. A database that was restored can lack a capture and its refunds, and
     * "not_refunded" would then deny a refund that has been paid.
     */
    private Optional<Plan> captureOf(Call call, List<Attempt> earlier) throws ProviderFailure {
        for (Attempt attempt : earlier) {
            if (attempt.ended("captured")) {
                return attempt.plan();
            }
        }
        List<Plan> plans = Stream.concat(
                        reconciler.putBackHolds(call.order(), call.text("customer"), null).stream(), earlier.stream())
                .flatMap(attempt -> attempt.plan().stream())
                .toList();
        boolean held = false;
        for (Plan plan : plans) {
            PaymentIntent intent = intents.read(plan);
            Optional<Long> captured = Holds.captured(intent).filter(amount -> amount > 0);
            if (captured.isPresent()
                    && !Holds.wasTakenBack(intent, Amounts.ofLastCapture(reconciler.plans(), call.order()))) {
                return Optional.of(new Plan(Map.of(
                        Intents.INTENT,
                        intent.getId(),
                        Intents.AMOUNT,
                        captured.get().toString())));
            }
            held |= Status.of(intent) == Status.REQUIRES_CAPTURE;
        }
        if (held) {
            return Optional.empty();
        }
        throw new ProviderFailure(ProviderFailure.Kind.UNDECIDED, "Stripe shows no charge of this order");
    }

    @Override
    public List<Attempt> standingAtProvider(Call call) {
        throw new UnsupportedOperationException("A refund looks for its own id instead");
    }

    @Override
    public Verdict execute(Plan plan) throws ProviderFailure {
        if (ALREADY_MADE.equals(plan.fields().get(GUARD))) {
            return verdictOf(plan, list(plan).refund().orElseThrow(() -> undecided(plan, "Stripe no longer lists it")));
        }
        RefundCreateParams refund = RefundCreateParams.builder()
                .setPaymentIntent(plan.get(Intents.INTENT))
                .setAmount(Long.valueOf(plan.get(Intents.AMOUNT)))
                .putMetadata(Metadata.REFUND, plan.get(REFUND))
                .putAllMetadata(RefundMemos.toMetadata(plan.fields().get(MEMO)))
                .build();
        String key = plan.get(Intents.INTENT) + "/" + plan.get(REFUND);
        if (claims.wasRefused(key)) {
            return afterRefusal(plan);
        }
        Claims.Claim claim = new Claims.Claim(key);
        RefundService checked =
                new RefundService(new LiveStripeResponseGetter(new ConnectFirstClient(() -> takeTurn(plan, claim))));
        try {
            return verdictOf(plan, checked.create(refund, options.apply(key)));
        } catch (StripeException e) {
            if (e.getCause() instanceof ProviderFailure failedCheck) {
                throw failedCheck;
            }
            Failures.Cause cause = Failures.causeOf(e);
            if (TURNED_AWAY.contains(Failures.statusOf(e))
                    || cause == Failures.Cause.RATE_LIMIT
                    || cause == Failures.Cause.ACCOUNT) {
                claims.release(claim);
            }
            if (cause == Failures.Cause.RATE_LIMIT) {
                throw Failures.of(e);
            }
            if (cause == Failures.Cause.REQUEST && isFinal(e)) {
                if (BY_CLAIM.equals(plan.fields().get(GUARD))) {
                    // The verdict may fail to be stored, and no second request could then tell of this refusal.
                    claims.refuse(claim);
                }
                return afterRefusal(plan);
            }
            // Stripe has just listed the refunds, so this is no outage. It repeats a 500, and may yet finish the work
            // behind it.
            intents.account().verifyKey();
            throw undecided(plan, Failures.describe(e));
        }
    }

    /** The cause may be an earlier request for this refund, which has just left too little of the charge. */
    private Verdict afterRefusal(Plan plan) throws ProviderFailure {
        Optional<Refund> made = list(plan).refund();
        return made.isPresent() ? verdictOf(plan, made.get()) : NOT_REFUNDED;
    }

    /** An error about the idempotency key shows that another request has used it. */
    private static boolean isFinal(StripeException refusal) {
        return (Failures.statusOf(refusal) == 400 || Failures.statusOf(refusal) == 402)
                && !"idempotency_error".equals(refusal.getStripeError().getType());
    }

    @Override
    public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
        Listing listing = list(plan);
        return Optional.of(
                listing.refund().isPresent() ? verdictOf(plan, listing.refund().get()) : execute(plan));
    }

    /** If Stripe can't be read, the verdict stands for now. The list of returned refunds corrects it. */
    @Override
    public Optional<Verdict> review(Plan plan, Verdict verdict) {
        try {
            Optional<Refund> now =
                    verdict.result().equals(REFUNDED) ? list(plan).refund() : Optional.empty();
            return now.isPresent()
                    ? Optional.of(verdictOf(plan, now.get())).filter(NOT_REFUNDED::equals)
                    : Optional.empty();
        } catch (ProviderFailure _) {
            return Optional.empty();
        }
    }

    /** The claim comes last, once Stripe has been reached, so that an outage uses none up. */
    private void takeTurn(Plan plan, Claims.Claim claim) throws ProviderFailure {
        Listing now = list(plan);
        if (isGuardedByTotal(plan)) {
            return;
        }
        // Until the deadline, Stripe answers a repeat from its record of the key, should a restore have lost the claim.
        if (now.at().isAfter(Instant.parse(plan.get(SEND_BEFORE)))) {
            throw undecided(plan, "it is too old to be sent, since Stripe may have forgotten its key");
        }
        if (!BY_CLAIM.equals(plan.fields().get(GUARD)) || !claims.take(claim)) {
            throw undecided(plan, "its request may still execute, so no second one is sent");
        }
    }

    /** Such a refund may be sent however often and however late. For a plan of release 0.4.0, Stripe says how much was charged. */
    private boolean isGuardedByTotal(Plan plan) throws ProviderFailure {
        return plan.fields().containsKey(GUARD)
                ? plan.get(GUARD).equals(BY_TOTAL)
                : Holds.captured(intents.read(plan))
                        .filter(charged -> Long.parseLong(plan.get(Intents.AMOUNT)) > charged / 2)
                        .isPresent();
    }

    private Listing list(Plan plan) throws ProviderFailure {
        return refunds.find(plan.get(Intents.INTENT), plan.get(REFUND));
    }

    private static boolean isPending(Refund refund) {
        return "pending".equals(refund.getStatus()) || "requires_action".equals(refund.getStatus());
    }

    /** A refund that somebody has made by hand under this one's id may be for another amount. */
    private static Verdict verdictOf(Plan plan, Refund refund) throws ProviderFailure {
        if (RefundList.hasFailed(refund.getStatus())) {
            return NOT_REFUNDED;
        }
        if (refund.getAmount() != null && refund.getAmount() != Long.parseLong(plan.get(Intents.AMOUNT))) {
            throw undecided(
                    plan, refund.getId() + " is for " + refund.getAmount() + ", and not " + plan.get(Intents.AMOUNT));
        }
        String state = refund.getId() + " has the status " + refund.getStatus();
        return outcomeOf(refund)
                .orElseThrow(() -> isPending(refund)
                        ? new ProviderFailure(ProviderFailure.Kind.PENDING, state)
                        : undecided(plan, state));
    }

    /** Empty while Stripe has neither paid the refund nor given it up. */
    static Optional<Verdict> outcomeOf(Refund refund) {
        return "succeeded".equals(refund.getStatus())
                ? Optional.of(Verdict.of(REFUNDED).with("payment_reference", refund.getId()))
                : Optional.of(NOT_REFUNDED).filter(_ -> RefundList.hasFailed(refund.getStatus()));
    }

    /** The plan of a refund that Stripe has already. */
    static Plan planOfMade(String intent, String id, long amount) {
        return new Plan(
                Map.of(Intents.INTENT, intent, Intents.AMOUNT, Long.toString(amount), REFUND, id, GUARD, ALREADY_MADE));
    }

    private static ProviderFailure undecided(Plan plan, String cause) {
        return new ProviderFailure(
                ProviderFailure.Kind.UNDECIDED,
                "refund %s of %s has no outcome yet: %s".formatted(plan.get(REFUND), plan.get(Intents.INTENT), cause));
    }
}
