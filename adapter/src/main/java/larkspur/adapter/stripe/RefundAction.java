package larkspur.adapter.stripe;

import com.stripe.exception.CardException;
import com.stripe.exception.InvalidRequestException;
import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import com.stripe.model.Refund;
import com.stripe.model.StripeCollection;
import com.stripe.net.LiveStripeResponseGetter;
import com.stripe.net.RequestOptions;
import com.stripe.param.RefundCreateParams;
import com.stripe.param.RefundListParams;
import com.stripe.service.RefundService;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import larkspur.adapter.Action;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Claims;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.Verdict;

/**
 * Refunds part or all of an order's capture. Refunds add up and none can be called off, so each has one idempotency key at Stripe through
 * all its calls, and its id in its metadata.
 *
 * <p>Stripe forgets that key after a day, and a request that had no answer may execute later still. So no second request follows such a one,
 * unless the charge is too small to pay both.
 *
 * @param options gives all the settings of a request with that idempotency key
 */
record RefundAction(RefundService refunds, Intents intents, Claims claims, Function<String, RequestOptions> options)
        implements Action {
    /** The field of both the plan and the metadata. */
    static final String REFUND = "larkspur_refund";

    /** The plan's deadline. It is on Stripe's clock, since the clocks of a suspended machine may stand still. */
    private static final String SEND_BEFORE = "send_before";

    /** Stripe may forget a key after 24 hours, and would then pay a repeat. */
    private static final Duration SAFE_TO_REPEAT = Duration.ofHours(23);

    /** What keeps the plan from being paid twice. Plans of release 0.4.0 lack it, and may have been sent. */
    private static final String GUARD = "guard";

    /** The refund is more than half of the charge, so Stripe refuses a second. */
    private static final String BY_TOTAL = "total";

    private static final String BY_CLAIM = "claim";

    /** With these, Stripe turns a request away before it does anything. A gateway can give even a 503 for one that it has passed on. */
    private static final Set<Integer> TURNED_AWAY = Set.of(401, 403, 404, 409, 429);

    private static final Verdict REFUNDED = Verdict.of("refunded");
    private static final Verdict NOT_REFUNDED = Verdict.of("not_refunded");

    /** Whether Stripe listed a refund, and when by its own clock. */
    private record Listing(Optional<Refund> refund, Instant at) {}

    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
        Optional<Plan> capture = captureAmong(earlier);
        OptionalLong amount = Amounts.of(call);
        if (capture.isEmpty() || amount.isEmpty()) {
            return NOT_REFUNDED;
        }
        String intent = capture.get().get(Intents.INTENT);
        String id = call.text("refund");
        Listing listing = list(intent, id);
        Plan plan = new Plan(Map.of(
                Intents.INTENT,
                intent,
                Intents.AMOUNT,
                Long.toString(amount.getAsLong()),
                REFUND,
                id,
                GUARD,
                amount.getAsLong() > Long.parseLong(capture.get().get(Intents.AMOUNT)) / 2 ? BY_TOTAL : BY_CLAIM,
                SEND_BEFORE,
                listing.at.plus(SAFE_TO_REPEAT).toString()));
        if (listing.refund.isPresent()) {
            return verdictOf(plan, listing.refund.get());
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
    private Optional<Plan> captureAmong(List<Attempt> earlier) throws ProviderFailure {
        for (Attempt attempt : earlier) {
            if (attempt.ended("captured")) {
                return attempt.plan();
            }
        }
        for (Plan plan :
                earlier.stream().flatMap(attempt -> attempt.plan().stream()).toList()) {
            PaymentIntent intent = intents.read(plan);
            if (intent.getStatus().equals("succeeded")) {
                return Optional.of(new Plan(Map.of(
                        Intents.INTENT,
                        intent.getId(),
                        Intents.AMOUNT,
                        intent.getAmountReceived().toString())));
            }
            if (intent.getStatus().equals("requires_capture")) {
                return Optional.empty();
            }
        }
        throw new ProviderFailure(
                ProviderFailure.Kind.UNDECIDED,
                "the adapter's database has no charge of this order. If it was restored, rebuild its rows");
    }

    @Override
    public Verdict execute(Plan plan) throws ProviderFailure {
        RefundCreateParams refund = RefundCreateParams.builder()
                .setPaymentIntent(plan.get(Intents.INTENT))
                .setAmount(Long.valueOf(plan.get(Intents.AMOUNT)))
                .putMetadata(REFUND, plan.get(REFUND))
                .build();
        String key = plan.get(Intents.INTENT) + "/" + plan.get(REFUND);
        Claims.Claim claim = new Claims.Claim(key);
        RefundService checked =
                new RefundService(new LiveStripeResponseGetter(new ConnectFirstClient(() -> takeTurn(plan, claim))));
        try {
            return verdictOf(plan, checked.create(refund, options.apply(key)));
        } catch (StripeException e) {
            if (e.getCause() instanceof ProviderFailure failedCheck) {
                throw failedCheck;
            }
            if (TURNED_AWAY.contains(Failures.statusOf(e))) {
                claims.release(claim);
            }
            // A 404 shows a key of another account, which knows nothing of this refund.
            if (Failures.statusOf(e) == 404) {
                throw Failures.of(e);
            }
            if ((e instanceof InvalidRequestException || e instanceof CardException) && Failures.statusOf(e) != 429) {
                // The cause may be an earlier request for this refund, which has just left too little of the charge.
                Optional<Refund> made = list(plan).refund;
                return made.isPresent() ? verdictOf(plan, made.get()) : NOT_REFUNDED;
            }
            // Stripe has just listed the refunds, so this is no outage. It repeats a 500, and may yet finish the work
            // behind it.
            throw Failures.statusOf(e) == 429 ? Failures.of(e) : undecided(plan, Failures.describe(e));
        }
    }

    @Override
    public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
        Listing listing = list(plan);
        if (listing.refund.isPresent()) {
            return Optional.of(verdictOf(plan, listing.refund.get()));
        }
        requireSafeToSend(plan, listing);
        return Optional.of(execute(plan));
    }

    /** If Stripe can't be read, the verdict stands for now. The list of returned refunds corrects it. */
    @Override
    public Optional<Verdict> review(Plan plan, Verdict verdict) {
        try {
            Optional<Refund> now = verdict.equals(REFUNDED) ? list(plan).refund : Optional.empty();
            return now.isPresent()
                    ? Optional.of(verdictOf(plan, now.get())).filter(NOT_REFUNDED::equals)
                    : Optional.empty();
        } catch (ProviderFailure _) {
            return Optional.empty();
        }
    }

    /** The claim comes last, once Stripe has been reached, so that an outage uses none up. */
    private void takeTurn(Plan plan, Claims.Claim claim) throws ProviderFailure {
        requireSafeToSend(plan, list(plan));
        String guard = plan.fields().getOrDefault(GUARD, "");
        if (!guard.equals(BY_TOTAL) && !(guard.equals(BY_CLAIM) && claims.take(claim))) {
            throw undecided(plan, "its request may still execute, so no second one is sent");
        }
    }

    /** Until the deadline, Stripe answers a repeat from its record of the key. Later an unlisted refund may yet come out of a 500. */
    private static void requireSafeToSend(Plan plan, Listing now) throws ProviderFailure {
        if (now.at.isAfter(Instant.parse(plan.get(SEND_BEFORE)))) {
            throw undecided(plan, "it is too old to be sent, since Stripe may have forgotten its key");
        }
    }

    private Listing list(Plan plan) throws ProviderFailure {
        return list(plan.get(Intents.INTENT), plan.get(REFUND));
    }

    /** Lists, since Stripe's search lags. The library's own paging would turn a failure into an unchecked exception. */
    private Listing list(String intent, String id) throws ProviderFailure {
        RefundListParams.Builder query =
                RefundListParams.builder().setPaymentIntent(intent).setLimit(100L);
        try {
            while (true) {
                StripeCollection<Refund> page = refunds.list(query.build());
                Optional<Refund> found = page.getData().stream()
                        .filter(refund -> refund.getMetadata() != null
                                && id.equals(refund.getMetadata().get(REFUND)))
                        .findFirst();
                if (found.isPresent() || !page.getHasMore()) {
                    return new Listing(found, dateOf(page));
                }
                query.setStartingAfter(page.getData().getLast().getId());
            }
        } catch (StripeException e) {
            if (Failures.statusOf(e) == 0 || Failures.statusOf(e) == 429) {
                throw Failures.of(e);
            }
            // A key without permission for refunds can still read the intent, which shows that this is no outage.
            intents.read(new Plan(Map.of(Intents.INTENT, intent)));
            throw Failures.of(e).afterARead();
        }
    }

    private static Instant dateOf(StripeCollection<Refund> page) throws ProviderFailure {
        String date = page.getLastResponse()
                .headers()
                .firstValue("Date")
                .orElseThrow(() ->
                        new ProviderFailure(ProviderFailure.Kind.UNAVAILABLE, "Stripe's answer has no Date header"));
        return DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from);
    }

    private static Verdict verdictOf(Plan plan, Refund refund) throws ProviderFailure {
        return switch (refund.getStatus()) {
            case "succeeded" -> REFUNDED;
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
