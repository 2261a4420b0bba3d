package larkspur.adapter.stripe;

import static java.util.Objects.requireNonNullElse;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import com.stripe.param.PaymentIntentConfirmParams;
import com.stripe.param.PaymentIntentCreateParams;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.adapter.Action;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.ProviderFailure.Kind;
import larkspur.adapter.Verdict;

/** Creates an unconfirmed intent, which holds nothing, and confirms it once its id has been committed. */
record AuthorizeAction(Intents intents, IntentCopy copy, Refusals refusals, Reconciler reconciler) implements Action {
    private static final Pattern TOKEN = Pattern.compile("(?:(cus_\\w+)/)?((?:pm|card)_\\w+)");

    /** The fields of its plans, besides the intent. Those of releases before 0.6.0 lack them. */
    private static final String ORDER = "order";

    private static final String CREATED = "created";

    /** Only the plan of a shopper who is there has it. It is "" if the order names no address to return to. */
    private static final String RETURN_URL = "return_url";

    /** Only releases before 0.4.0 authorize a total of zero. */
    private static final Duration LIFE_OF_AN_EMPTY_HOLD = Duration.ofDays(365);

    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
        if (call.amount() == 0) {
            return Holds.authorized(Instant.now().plus(LIFE_OF_AN_EMPTY_HOLD));
        }
        Matcher token = TOKEN.matcher(call.text("payment_token"));
        // A guest's card or wallet is saved nowhere, so it can pay only while its shopper is there.
        if (!token.matches() || (token.group(1) == null && !call.isInteractive())) {
            return declined("invalid_payment_token");
        }
        OptionalLong amount = Amounts.of(call);
        if (amount.isEmpty()) {
            return declined("unsupported_currency_or_amount");
        }
        PaymentIntentCreateParams.Builder request = PaymentIntentCreateParams.builder()
                .setAmount(amount.getAsLong())
                .setCurrency(call.text("currency").toLowerCase(Locale.ROOT))
                .setCustomer(token.group(1))
                .setPaymentMethod(token.group(2))
                .addPaymentMethodType("card")
                .setCaptureMethod(PaymentIntentCreateParams.CaptureMethod.MANUAL)
                .putMetadata(Metadata.ORDER, call.order())
                .putMetadata(Metadata.KEY, call.key())
                .putMetadata(Metadata.CUSTOMER, call.text("customer"));
        call.optionalText("client_key_digest")
                .ifPresent(digest -> request.putMetadata(Metadata.CLIENT_KEY_DIGEST, digest));
        reconciler.plans().originOf(call).ifPresent(origin -> request.putMetadata(Metadata.ORIGIN, origin));
        call.optionalText("reference").ifPresent(reference -> request.putMetadata(Metadata.REFERENCE, reference));
        call.body()
                .at("/metadata/transfer_group")
                .stringValueOpt()
                .filter(group -> !group.isEmpty())
                .ifPresent(request::setTransferGroup);
        try {
            PaymentIntent intent = intents.service().create(request.build());
            intents.account().noteIntentMade();
            Map<String, String> plan = new HashMap<>(Map.of(
                    Intents.INTENT, intent.getId(), ORDER, call.order(), CREATED, Long.toString(createdAt(intent))));
            if (call.isInteractive()) {
                plan.put(RETURN_URL, call.optionalText(RETURN_URL).orElse(""));
            }
            return new Plan(plan);
        } catch (StripeException e) {
            return declined(refusals.declineCode(e, token.group(1), token.group(2)));
        }
    }

    @Override
    public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
        try {
            return reconciler.reconcile(call);
        } catch (ProviderFailure failure) {
            throw withoutBlamingStripe(failure);
        }
    }

    @Override
    public Verdict execute(Plan plan) throws ProviderFailure {
        String id = plan.get(Intents.INTENT);
        if (!copy.takeToConfirm(id, plan.get(ORDER), Long.parseLong(plan.get(CREATED)))) {
            throw new ProviderFailure(Kind.PENDING, id + " is not confirmed, and the next key gets another intent");
        }
        try {
            return confirmFirst(plan);
        } catch (ProviderFailure failure) {
            if (failure.didNothing()) {
                copy.spend(id);
            }
            throw withoutBlamingStripe(failure);
        }
    }

    /** Only this request's own refusal shows that nothing is held. Once it may have executed, not even a rate limit frees the key. */
    private Verdict confirmFirst(Plan plan) throws ProviderFailure {
        String id = plan.get(Intents.INTENT);
        PaymentIntent intent;
        try {
            intent = confirm(plan);
        } catch (StripeException e) {
            if (Failures.causeOf(e) == Failures.Cause.RATE_LIMIT) {
                throw Failures.of(e);
            }
            return judgeRefusal(plan, e);
        }
        Optional<Verdict> verdict;
        try {
            verdict = conclude(plan, intent);
        } catch (ProviderFailure failure) {
            throw failure.inDoubtIfThrottled();
        }
        if (verdict.isEmpty()) {
            throw Status.of(intent) == Status.CANCELED
                    ? ProviderFailure.refusal("intent_cancelled", id + " was cancelled by its confirmation")
                    : Failures.unfinished(intent);
        }
        return verdict.get();
    }

    /** A proxy may have sent the confirmation twice, so only a card's decline is believed without a look at the intent. */
    private Verdict judgeRefusal(Plan plan, StripeException refusal) throws ProviderFailure {
        String id = plan.get(Intents.INTENT);
        if (Failures.causeOf(refusal) == Failures.Cause.REQUEST
                && "card_error".equals(refusal.getStripeError().getType())) {
            return declined(id, Refusals.codeOf(refusal.getStripeError()));
        }
        try {
            PaymentIntent intent = intents.readAfter(refusal, plan);
            Optional<Verdict> verdict = conclude(plan, intent);
            return verdict.isPresent()
                    ? verdict.get()
                    : declined(id, refusals.declineCode(refusal, intent.getCustomer(), intent.getPaymentMethod()));
        } catch (ProviderFailure failure) {
            throw failure.inDoubtIfThrottled();
        }
    }

    /**
     * An intent that reads as unconfirmed may be at the bank just now. Calling it off would lead to a second hold under the next key. Stripe
     * confirms an intent only once, so the confirmation is sent again.
     */
    @Override
    public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
        try {
            PaymentIntent intent = intents.read(plan);
            return conclude(
                    plan, Status.of(intent) == Status.REQUIRES_CONFIRMATION ? confirmAgain(plan, intent) : intent);
        } catch (ProviderFailure failure) {
            throw withoutBlamingStripe(failure);
        }
    }

    /** An intent on which Stripe errs is left as it was, to be called off. Otherwise one such card could keep its key open for good. */
    private PaymentIntent confirmAgain(Plan plan, PaymentIntent intent) throws ProviderFailure {
        Optional<String> order = Metadata.get(intent.getMetadata(), Metadata.ORDER);
        if (order.isEmpty() || !copy.takeToConfirm(intent.getId(), order.get(), createdAt(intent))) {
            return intent;
        }
        try {
            return confirm(plan);
        } catch (StripeException e) {
            return Failures.statusOf(e) >= 500 || Failures.statusOf(e) == 424 ? intent : intents.readAfter(e, plan);
        }
    }

    /** An intent that has no verdict yet is called off, whatever its status. Stripe then says whether it can be cancelled. */
    @Override
    public Optional<Verdict> settleBeforeUndo(Plan plan) throws ProviderFailure {
        return verdictOf(intents.read(plan));
    }

    /** A cancellation also releases the hold of a confirmation that has just arrived. */
    @Override
    public void callOff(Plan plan) throws ProviderFailure {
        PaymentIntent intent = intents.cancel(plan);
        if (Holds.wasCaptured(intent)) {
            throw new ProviderFailure(Kind.REFUSED, intent.getId() + " has been captured");
        }
    }

    /** The confirmation names no card. A decline takes the card off the intent, so a copy of the confirmation can't succeed after one. */
    private PaymentIntent confirm(Plan plan) throws StripeException {
        PaymentIntentConfirmParams.Builder request =
                PaymentIntentConfirmParams.builder().addExpand("latest_charge");
        if (!isInteractive(plan)) {
            request.setOffSession(true).setErrorOnRequiresAction(true);
        } else if (!plan.get(RETURN_URL).isEmpty()) {
            request.setReturnUrl(plan.get(RETURN_URL));
        }
        return intents.service().confirm(plan.get(Intents.INTENT), request.build());
    }

    private static boolean isInteractive(Plan plan) {
        return plan.fields().containsKey(RETURN_URL);
    }

    /** Empty if the intent is unconfirmed or cancelled. One that could only become a hold of no use to the order is cancelled and declined. */
    private Optional<Verdict> conclude(Plan plan, PaymentIntent intent) throws ProviderFailure {
        Optional<Verdict> verdict = verdictOf(intent);
        if (verdict.isPresent()) {
            return verdict;
        }
        if (isInteractive(plan) && Status.of(intent).awaitsShopperOrBank()) {
            return Optional.of(actionRequired(intent));
        }
        return switch (Status.of(intent)) {
            case REQUIRES_ACTION -> Optional.of(cancelAndDecline(plan, "authentication_required"));
            case REQUIRES_CAPTURE -> Optional.of(cancelAndDecline(plan, "insufficient_funds"));
            case REQUIRES_CONFIRMATION, CANCELED -> Optional.empty();
            case PROCESSING, SUCCEEDED, REQUIRES_PAYMENT_METHOD, UNKNOWN -> throw Failures.unfinished(intent);
        };
    }

    private Verdict cancelAndDecline(Plan plan, String code) throws ProviderFailure {
        PaymentIntent intent = intents.cancel(plan);
        return Holds.stands(intent) ? Holds.authorized(intent) : declined(intent.getId(), code);
    }

    static Optional<Verdict> verdictOf(PaymentIntent intent) {
        if (Holds.stands(intent)) {
            return Holds.isShort(intent) ? Optional.empty() : Optional.of(Holds.authorized(intent));
        }
        if (Status.of(intent).hasEnded() && intent.getLastPaymentError() != null) {
            return Optional.of(declined(intent.getId(), Refusals.codeOf(intent.getLastPaymentError())));
        }
        return Status.of(intent) == Status.REQUIRES_PAYMENT_METHOD
                ? Optional.of(declined(intent.getId(), "invalid_payment_method"))
                : Optional.empty();
    }

    /** Nodes show an undecided authorization as an outage. A pending one reads as delayed, and is parked at the end of its retry budget. */
    private static ProviderFailure withoutBlamingStripe(ProviderFailure failure) {
        return failure.kind() == Kind.UNDECIDED
                ? new ProviderFailure(Kind.PENDING, String.valueOf(failure.getMessage()))
                : failure;
    }

    static long createdAt(PaymentIntent intent) {
        return requireNonNullElse(intent.getCreated(), 0L);
    }

    static Verdict actionRequired(PaymentIntent intent) {
        return Verdict.of("action_required").with("payment_reference", intent.getId());
    }

    static Verdict declined(String intent, String code) {
        return declined(code).with("payment_reference", intent);
    }

    static Verdict declined(String code) {
        return Verdict.of("declined").with("decline_code", code);
    }
}
