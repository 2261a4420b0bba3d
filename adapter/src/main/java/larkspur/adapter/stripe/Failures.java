package larkspur.adapter.stripe;

import static java.util.Objects.requireNonNullElse;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import java.util.Set;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.ProviderFailure.Kind;

/** Tells whose fault one of Stripe's errors is. It words them without their messages, which can quote a key or a card's id. */
final class Failures {
    /** Whose fault an error is. Only the first three may read as an outage. */
    enum Cause {
        RATE_LIMIT,
        /** Stripe or the way to it has failed, and the request may have had its effect. */
        STRIPE,
        /** Stripe would refuse this request for every order. */
        ACCOUNT,
        /** Stripe is well, has turned this one request down, and has done nothing. Any error that the adapter doesn't know is this. */
        REQUEST
    }

    private static final Set<String> OF_THE_ACCOUNT = Set.of(
            "api_key_expired",
            "platform_api_key_expired",
            "secret_key_required",
            "testmode_charges_only",
            "tls_version_unsupported");

    private Failures() {}

    static Cause causeOf(StripeException e) {
        int status = statusOf(e);
        String code = requireNonNullElse(e.getCode(), "");
        // One card's limit lasts for a day, whatever status it comes with.
        if (status / 100 == 4 && code.equals("card_decline_rate_limit_exceeded")) {
            return Cause.REQUEST;
        }
        if (status == 429 || (status / 100 == 4 && (code.equals("rate_limit") || code.equals("lock_timeout")))) {
            return Cause.RATE_LIMIT;
        }
        if (status == 401) {
            return Cause.ACCOUNT;
        }
        // An error that is not in Stripe's form is a proxy's. A 424 says that something has failed on which Stripe
        // depends.
        if (status / 100 != 4
                || status == 408
                || status == 424
                || e.getStripeError() == null
                || "api_error".equals(e.getStripeError().getType())
                || code.equals("idempotency_key_in_use")) {
            return Cause.STRIPE;
        }
        return OF_THE_ACCOUNT.contains(code) || says(e, "required permissions") || says(e, "exists in live mode")
                ? Cause.ACCOUNT
                : Cause.REQUEST;
    }

    /** As an outage, for a request that is no order's own, or whose cause is not the request. */
    static ProviderFailure of(StripeException e) {
        return new ProviderFailure(causeOf(e) == Cause.RATE_LIMIT ? Kind.THROTTLED : Kind.UNAVAILABLE, describe(e));
    }

    /** For an intent whose status gives the call no verdict. */
    static ProviderFailure unfinished(PaymentIntent intent) {
        return new ProviderFailure(
                Status.of(intent) == Status.PROCESSING ? Kind.PENDING : Kind.UNDECIDED,
                intent.getId() + " has the status " + intent.getStatus());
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

    /** Only its message shows a restricted key's missing permission, or that a sandbox's key has been given a live customer. */
    private static boolean says(StripeException e, String words) {
        return String.valueOf(e.getMessage()).contains(words);
    }
}
