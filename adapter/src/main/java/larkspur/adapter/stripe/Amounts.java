package larkspur.adapter.stripe;

import java.util.OptionalLong;
import java.util.Set;
import larkspur.adapter.Call;

/** Converts ISO 4217's minor units to Stripe's. Only listed currencies are taken, since a wrong guess is out by a factor of 100. */
final class Amounts {
    private static final Set<String> SAME_UNITS = Set.of(
            "AED", "AUD", "BRL", "CAD", "CHF", "CLP", "CNY", "CZK", "DKK", "EUR", "GBP", "HKD", "HUF", "ILS", "INR",
            "JPY", "KRW", "MXN", "MYR", "NOK", "NZD", "PHP", "PLN", "RON", "SAR", "SEK", "SGD", "THB", "TRY", "TWD",
            "USD", "VND", "ZAR");

    private Amounts() {}

    /** Empty for a currency that is not listed, and for an amount that Stripe's units can't express. */
    static OptionalLong of(Call call) {
        long amount = call.amount();
        String currency = call.text("currency");
        return switch (currency) {
            case "ISK", "UGX" -> amount <= Long.MAX_VALUE / 100 ? OptionalLong.of(amount * 100) : OptionalLong.empty();
            case "MGA" -> amount % 100 == 0 ? OptionalLong.of(amount / 100) : OptionalLong.empty();
            default -> SAME_UNITS.contains(currency) ? OptionalLong.of(amount) : OptionalLong.empty();
        };
    }
}
