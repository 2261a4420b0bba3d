package larkspur.adapter.stripe;

import com.stripe.model.PaymentIntent;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import larkspur.adapter.Call;
import larkspur.adapter.Operation;
import larkspur.adapter.Plans;

/** Converts ISO 4217's minor units to Stripe's. Only listed currencies are taken, since a wrong guess is out by a factor of 100. */
final class Amounts {
    private static final Set<String> SAME_UNITS = Set.of(
            "AED", "AUD", "BRL", "CAD", "CHF", "CLP", "CNY", "CZK", "DKK", "EUR", "GBP", "HKD", "HUF", "ILS", "INR",
            "JPY", "KRW", "MXN", "MYR", "NOK", "NZD", "PHP", "PLN", "RON", "SAR", "SEK", "SGD", "THB", "TRY", "TWD",
            "USD", "VND", "ZAR");

    /** Stripe counts whole ariary. */
    static final Map<String, Long> STEPS = Map.of("MGA", 100L);

    private Amounts() {}

    /** Empty for a currency that is not listed, and for an amount that Stripe's units can't express. */
    static OptionalLong of(Call call) {
        return of(call.amount(), call.text("currency"));
    }

    /** What the order's latest capture has asked for, even if that was turned down. */
    static OptionalLong ofLastCapture(Plans plans, String order) {
        return plans.lastAmount(order, Operation.CAPTURE)
                .map(asked -> of(asked.minorUnits(), asked.currency()))
                .orElseGet(OptionalLong::empty);
    }

    /** The way back, for an amount in the intent's currency. */
    static long inMinorUnits(long amount, PaymentIntent intent) {
        return switch (String.valueOf(intent.getCurrency()).toUpperCase(Locale.ROOT)) {
            case "ISK", "UGX" -> amount / 100;
            case "MGA" -> amount * 100;
            default -> amount;
        };
    }

    private static OptionalLong of(long amount, String currency) {
        return switch (currency) {
            case "ISK", "UGX" -> amount <= Long.MAX_VALUE / 100 ? OptionalLong.of(amount * 100) : OptionalLong.empty();
            case "MGA" -> amount % 100 == 0 ? OptionalLong.of(amount / 100) : OptionalLong.empty();
            default -> SAME_UNITS.contains(currency) ? OptionalLong.of(amount) : OptionalLong.empty();
        };
    }
}
