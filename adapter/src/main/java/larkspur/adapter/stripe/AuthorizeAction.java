package larkspur.adapter.stripe;

import com.stripe.exception.CardException;
import com.stripe.exception.InvalidRequestException;
import com.stripe.exception.StripeException;
import com.stripe.model.Charge;
import com.stripe.model.PaymentIntent;
import com.stripe.model.StripeError;
import com.stripe.param.PaymentIntentConfirmParams;
import com.stripe.param.PaymentIntentCreateParams;
import java.time.Duration;
import java.time.Instant;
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
import larkspur.adapter.Verdict;
import org.jspecify.annotations.Nullable;

/** Creates an unconfirmed intent, which holds nothing, and confirms it once its id has been committed. */
record AuthorizeAction(Intents intents, Account account, Refusals refusals, LostHolds lost) implements Action {
    private static final Pattern TOKEN = Pattern.compile("(cus_\\w+)/((?:pm|card)_\\w+)");

    /** Only releases before 0.4.0 authorize a total of zero. */
    private static final Duration LIFE_OF_AN_EMPTY_HOLD = Duration.ofDays(365);

    @Override
    public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
        if (call.amount() == 0) {
            return authorized(Instant.now().plus(LIFE_OF_AN_EMPTY_HOLD));
        }
        Matcher token = TOKEN.matcher(call.text("payment_token"));
        if (!token.matches()) {
            return declined("invalid_payment_token");
        }
        OptionalLong amount = Amounts.of(call);
        if (amount.isEmpty()) {
            return declined("unsupported_currency_or_amount");
        }
        account.verifyKey();
        try {
            PaymentIntent intent = intents.service()
                    .create(PaymentIntentCreateParams.builder()
                            .setAmount(amount.getAsLong())
                            .setCurrency(call.text("currency").toLowerCase(Locale.ROOT))
                            .setCustomer(token.group(1))
                            .setPaymentMethod(token.group(2))
                            .addPaymentMethodType("card")
                            .setCaptureMethod(PaymentIntentCreateParams.CaptureMethod.MANUAL)
                            .putMetadata(Intents.ORDER, call.order())
                            .putMetadata(Intents.KEY, call.key())
                            .build());
            return new Plan(Map.of(Intents.INTENT, intent.getId()));
        } catch (InvalidRequestException e) {
            return declined(refusals.declineCode(e, token.group(1), token.group(2)));
        } catch (StripeException e) {
            throw Failures.of(e);
        }
    }

    @Override
    public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
        Matcher token = TOKEN.matcher(call.text("payment_token"));
        return token.matches() ? lost.listed(call.order(), token.group(1)) : List.of();
    }

    @Override
    public Verdict execute(Plan plan) throws ProviderFailure {
        try {
            PaymentIntent intent = confirm(plan.get(Intents.INTENT));
            return verdictOf(intent).orElseThrow(() -> Failures.unfinished(intent));
        } catch (CardException e) {
            return declined(plan.get(Intents.INTENT), e.getStripeError());
        } catch (StripeException e) {
            if ("payment_intent_incompatible_payment_method".equals(e.getCode())) {
                return declined(plan.get(Intents.INTENT), e.getStripeError());
            }
            throw Failures.of(e);
        }
    }

    /**
     * An intent that reads as unconfirmed may be at the bank just now. Calling it off would lead to a second hold under the next key. Stripe
     * confirms an intent only once, so the confirmation is sent again.
     */
    @Override
    public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
        PaymentIntent intent = intents.read(plan);
        return verdictOf(
                intent.getStatus().equals("requires_confirmation")
                        ? intents.change(plan, _ -> confirmAgain(intent))
                        : intent);
    }

    /** An intent on which Stripe errs is left as it was, to be called off. Otherwise one such card could keep its key open for good. */
    private PaymentIntent confirmAgain(PaymentIntent intent) throws StripeException {
        try {
            return confirm(intent.getId());
        } catch (StripeException e) {
            if (Failures.statusOf(e) < 500) {
                throw e;
            }
            return intent;
        }
    }

    @Override
    public Optional<Verdict> settleBeforeUndo(Plan plan) throws ProviderFailure {
        return verdictOf(intents.read(plan));
    }

    /** A cancelled intent refuses a confirmation that is still on its way, and releases the hold of one that has just arrived. */
    @Override
    public void callOff(Plan plan) throws ProviderFailure {
        PaymentIntent intent = intents.change(plan, intents.service()::cancel);
        if (!intent.getStatus().equals("canceled")) {
            throw Failures.unfinished(intent);
        }
    }

    /** The confirmation names no card. A decline takes the card off the intent, so a copy of the confirmation can't succeed after one. */
    private PaymentIntent confirm(String intent) throws StripeException {
        return intents.service()
                .confirm(
                        intent,
                        PaymentIntentConfirmParams.builder()
                                .setOffSession(true)
                                .setErrorOnRequiresAction(true)
                                .addExpand("latest_charge")
                                .build());
    }

    static Optional<Verdict> verdictOf(PaymentIntent intent) throws ProviderFailure {
        return switch (intent.getStatus()) {
            case "requires_capture", "succeeded" ->
                Optional.of(authorized(endOfHold(intent)).with("payment_reference", intent.getId()));
            case "requires_payment_method" ->
                Optional.ofNullable(intent.getLastPaymentError()).map(error -> declined(intent.getId(), error));
            case "requires_confirmation", "requires_action", "canceled" -> Optional.empty();
            default -> throw Failures.unfinished(intent);
        };
    }

    private static Instant endOfHold(PaymentIntent intent) throws ProviderFailure {
        return Optional.ofNullable(intent.getLatestChargeObject())
                .map(Charge::getPaymentMethodDetails)
                .map(Charge.PaymentMethodDetails::getCard)
                .map(Charge.PaymentMethodDetails.Card::getCaptureBefore)
                .map(Instant::ofEpochSecond)
                .orElseThrow(() -> new ProviderFailure(
                        ProviderFailure.Kind.UNDECIDED, intent.getId() + " has a charge with no capture_before"));
    }

    private static Verdict authorized(Instant end) {
        return Verdict.of("authorized").with("expires_at", end.toString());
    }

    private static Verdict declined(String intent, StripeError error) {
        return declined(error.getDeclineCode() == null ? error.getCode() : error.getDeclineCode())
                .with("payment_reference", intent);
    }

    private static Verdict declined(@Nullable String code) {
        return Verdict.of("declined").with("decline_code", code);
    }
}
