package larkspur.adapter.stripe;

import static java.util.Objects.requireNonNullElse;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import larkspur.adapter.ProviderFailure;

/** Words Stripe's errors without their messages, which can quote a key or a card's id. */
final class Failures {
    private Failures() {}

    static ProviderFailure of(StripeException e) {
        return new ProviderFailure(
                statusOf(e) == 429 ? ProviderFailure.Kind.THROTTLED : ProviderFailure.Kind.UNAVAILABLE, describe(e));
    }

    static ProviderFailure unfinished(PaymentIntent intent) {
        return new ProviderFailure(
                ProviderFailure.Kind.UNAVAILABLE, intent.getId() + " has the status " + intent.getStatus());
    }

    static String describe(StripeException e) {
        return statusOf(e) == 0
                ? "Stripe gave no answer (" + e.getCause() + ")"
                : "Stripe answered %d with the code %s to request %s"
                        .formatted(statusOf(e), e.getCode(), e.getRequestId());
    }

    /** 0 if there was no answer. */
    static int statusOf(StripeException e) {
        return requireNonNullElse(e.getStatusCode(), 0);
    }
}
