package larkspur.adapter.stripe;

import static java.util.Objects.requireNonNullElse;

import com.stripe.exception.InvalidRequestException;
import com.stripe.exception.StripeException;
import com.stripe.model.PaymentMethod;
import com.stripe.service.PaymentMethodService;
import java.util.Set;
import larkspur.adapter.ProviderFailure;

/** Tells whose fault it is that Stripe won't create an intent. A decline is final, so a fault that may be the account's gives none. */
record Refusals(PaymentMethodService cards, Account account) {
    private static final Set<String> ORDERS_PARAMETERS = Set.of("amount", "currency", "customer", "payment_method");

    /** Throws unless the fault is the order's own. */
    String declineCode(InvalidRequestException refusal, String customer, String card) throws ProviderFailure {
        String parameter = requireNonNullElse(refusal.getParam(), "");
        if (ORDERS_PARAMETERS.contains(parameter)) {
            return isMissing(refusal)
                    ? missing(refusal)
                    : requireNonNullElse(refusal.getCode(), "invalid_" + parameter);
        }
        // The refusal of a removed card, or of a method that is no card, may name no parameter, so the method is read.
        try {
            PaymentMethod method = cards.retrieve(card);
            if (customer.equals(method.getCustomer())
                    && requireNonNullElse(method.getType(), "card").equals("card")) {
                throw Failures.of(refusal);
            }
            return "invalid_payment_method";
        } catch (StripeException e) {
            if (isMissing(e)) {
                return missing(e);
            }
            throw Failures.of(e);
        }
    }

    private static boolean isMissing(StripeException e) {
        return "resource_missing".equals(e.getCode());
    }

    /** A database that has only known a sandbox verifies the sandbox's key. Only the message then shows that a token is a live one. */
    private String missing(StripeException e) throws ProviderFailure {
        if (!account.verifyKey() || String.valueOf(e.getMessage()).contains("exists in live mode")) {
            throw new ProviderFailure(
                    ProviderFailure.Kind.UNAVAILABLE,
                    Failures.describe(e) + ". Check that the Stripe key is of the storefront's account and mode");
        }
        return e.getCode();
    }
}
