package larkspur.adapter.stripe;

import com.stripe.model.PaymentIntent;
import java.util.Locale;
import java.util.stream.Stream;

/** The statuses of a PaymentIntent. */
enum Status {
    REQUIRES_CONFIRMATION,
    REQUIRES_ACTION,
    PROCESSING,
    REQUIRES_CAPTURE,
    SUCCEEDED,
    /** The card was declined and taken off the intent. The adapter's confirmation names no card, so it can't succeed any more. */
    REQUIRES_PAYMENT_METHOD,
    CANCELED,
    /** It is missing, or Stripe has added it. No verdict rests on it. */
    UNKNOWN;

    static Status of(PaymentIntent intent) {
        return Stream.of(values())
                .filter(status -> status.name().toLowerCase(Locale.ROOT).equals(intent.getStatus()))
                .findFirst()
                .orElse(UNKNOWN);
    }

    /** Whether no request of the adapter's can make it hold anything. */
    boolean hasEnded() {
        return this == REQUIRES_PAYMENT_METHOD || this == CANCELED;
    }

    boolean awaitsShopperOrBank() {
        return this == REQUIRES_ACTION || this == PROCESSING;
    }
}
