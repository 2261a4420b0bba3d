package larkspur.adapter.stripe;

import static java.util.Objects.requireNonNullElse;

import com.stripe.model.Charge;
import com.stripe.model.PaymentIntent;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.adapter.Verdict;
import org.jspecify.annotations.Nullable;

/** What an intent shows of the money on a card. Stripe may leave out any of these fields, and a shop can capture and refund by hand. */
final class Holds {
    /** For a hold whose end Stripe doesn't name. The shortest that it grants online is 4 days and 18 hours. */
    private static final Duration ASSUMED_LIFE = Duration.ofDays(4);

    private static final long LAST_SECOND =
            Instant.parse("9999-01-01T00:00:00Z").getEpochSecond();

    private Holds() {}

    /** Whether the card has been charged, or has a hold. */
    static boolean stands(PaymentIntent intent) {
        return Status.of(intent) == Status.REQUIRES_CAPTURE || wasCaptured(intent);
    }

    /** Whether the bank has granted only a part of the amount. */
    static boolean isShort(PaymentIntent intent) {
        long granted = requireNonNullElse(intent.getAmountCapturable(), 0L);
        return !wasCaptured(intent) && granted > 0 && granted < requireNonNullElse(intent.getAmount(), 0L);
    }

    /** In part or in full, and by whomever. */
    static boolean wasCaptured(PaymentIntent intent) {
        return Status.of(intent) == Status.SUCCEEDED || captured(intent).orElse(0L) > 0;
    }

    static Optional<Long> captured(PaymentIntent intent) {
        return Optional.ofNullable(intent.getAmountReceived())
                .or(() -> chargeOf(intent).map(Charge::getAmountCaptured));
    }

    static long refunded(PaymentIntent intent) {
        return chargeOf(intent).map(Charge::getAmountRefunded).orElse(0L);
    }

    /** What was captured and has not been refunded. */
    static Optional<Long> kept(PaymentIntent intent) {
        return captured(intent).map(amount -> amount - refunded(intent));
    }

    /** Releases before 0.7.0 marked only the captures of amended orders. */
    static boolean wasCapturedByItsOrder(PaymentIntent intent) {
        return Metadata.get(intent.getMetadata(), Metadata.CAPTURED)
                .filter(mark -> captured(intent).map(String::valueOf).equals(Optional.of(mark)))
                .isPresent();
    }

    /**
     * Whether somebody captured another amount than the order's, and has refunded all of it. The order's own capture never counts as undone.
     *
     * @param total what the order has asked to capture. Until it has, the intent's amount stands for that
     */
    static boolean wasTakenBack(PaymentIntent intent, OptionalLong total) {
        Long own = total.isPresent() ? Long.valueOf(total.getAsLong()) : intent.getAmount();
        return Status.of(intent) == Status.SUCCEEDED
                && own != null
                && captured(intent)
                        .filter(amount -> amount > 0 && !amount.equals(own))
                        .isPresent()
                && !wasCapturedByItsOrder(intent)
                && kept(intent).equals(Optional.of(0L));
    }

    static Verdict authorized(PaymentIntent intent) {
        Instant end = chargeOf(intent)
                .map(Charge::getPaymentMethodDetails)
                .map(Charge.PaymentMethodDetails::getCard)
                .flatMap(card -> timeOf(card.getCaptureBefore()))
                .orElseGet(() ->
                        timeOf(intent.getCreated()).orElseGet(Instant::now).plus(ASSUMED_LIFE));
        return authorized(end).with("payment_reference", intent.getId());
    }

    static Verdict authorized(Instant end) {
        return Verdict.of("authorized").with("expires_at", end.toString());
    }

    private static Optional<Charge> chargeOf(PaymentIntent intent) {
        return Optional.ofNullable(intent.getLatestChargeObject());
    }

    private static Optional<Instant> timeOf(@Nullable Long second) {
        return Optional.ofNullable(second)
                .filter(given -> given > 0 && given < LAST_SECOND)
                .map(Instant::ofEpochSecond);
    }
}
