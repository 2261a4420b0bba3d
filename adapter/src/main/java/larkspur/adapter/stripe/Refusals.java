package larkspur.adapter.stripe;

import static java.util.Objects.requireNonNullElse;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentMethod;
import com.stripe.model.StripeError;
import com.stripe.service.PaymentMethodService;
import java.util.Set;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;

/**
 * Judges Stripe's refusal to create or confirm an intent. A decline is final, so it is given only for a fault that is certainly the order's.
 * Any other refusal of that one request parks the order, which an operator can replay.
 */
record Refusals(PaymentMethodService cards, Account account) {
    private static final Set<String> ORDERS_PARAMETERS = Set.of("amount", "currency", "customer", "payment_method");

    /** These blame the card or the amount, also where Stripe names no parameter and doesn't call them a card's error. */
    private static final Set<String> ORDERS_CODES = Set.of(
            "amount_too_large",
            "amount_too_small",
            "authentication_required",
            "card_decline_rate_limit_exceeded",
            "card_declined",
            "charge_exceeds_transaction_limit",
            "expired_card",
            "india_recurring_payment_mandate_canceled",
            "insufficient_funds",
            "invalid_card_type",
            "invalid_charge_amount",
            "payment_intent_action_required",
            "payment_intent_authentication_failure",
            "payment_intent_incompatible_payment_method",
            "payment_intent_mandate_invalid",
            "payment_method_currency_mismatch",
            "payment_method_customer_decline",
            "payment_method_provider_decline",
            "payment_method_unexpected_state",
            "payment_method_unsupported_type");

    static String codeOf(StripeError error) {
        return requireNonNullElse(error.getDeclineCode(), requireNonNullElse(error.getCode(), "card_declined"));
    }

    /** Throws unless the order is to be declined. The customer and the card are null if Stripe no longer names them. */
    String declineCode(StripeException refusal, @Nullable String customer, @Nullable String card)
            throws ProviderFailure {
        if (Failures.causeOf(refusal) != Failures.Cause.REQUEST) {
            throw Failures.of(refusal);
        }
        StripeError error = refusal.getStripeError();
        if ("card_error".equals(error.getType()) || ORDERS_CODES.contains(requireNonNullElse(error.getCode(), ""))) {
            return codeOf(error);
        }
        String parameter = requireNonNullElse(error.getParam(), "");
        if (ORDERS_PARAMETERS.contains(parameter)) {
            return isMissing(refusal) ? missing(refusal) : requireNonNullElse(error.getCode(), "invalid_" + parameter);
        }
        // A guest's card can be used once. Stripe refuses a used one without a code or a parameter, and shows it as
        // before.
        if (customer == null && card != null && parameter.isEmpty() && error.getCode() == null) {
            return "invalid_payment_method";
        }
        // The refusal of a removed card, or of a method that is no card, may name no parameter, so the method is read.
        try {
            if (customer != null && card != null && !isCardOf(customer, cards.retrieve(card))) {
                return "invalid_payment_method";
            }
        } catch (StripeException e) {
            if (Failures.causeOf(e) == Failures.Cause.REQUEST && isMissing(e)) {
                return missing(e);
            }
            if (Failures.statusOf(e) != 403 && Failures.causeOf(e) != Failures.Cause.REQUEST) {
                throw Failures.of(e);
            }
        }
        throw ProviderFailure.refusal(
                requireNonNullElse(error.getCode(), "stripe_answered_" + Failures.statusOf(refusal)),
                Failures.describe(refusal));
    }

    private static boolean isCardOf(String customer, PaymentMethod method) {
        return customer.equals(method.getCustomer())
                && requireNonNullElse(method.getType(), "card").equals("card");
    }

    private static boolean isMissing(StripeException e) {
        return "resource_missing".equals(e.getCode());
    }

    /** Until the key has known one of the storefront's customers, it may be the key that is wrong. */
    private String missing(StripeException e) throws ProviderFailure {
        if (!account.verifyKey()) {
            throw ProviderFailure.refusal(
                    "unknown_customer_or_wrong_stripe_key",
                    Failures.describe(e) + ". Check that the Stripe key is of the storefront's account and mode");
        }
        return e.getCode();
    }
}
