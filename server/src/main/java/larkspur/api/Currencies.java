package larkspur.api;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Currency;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** The currencies that an order may have. The JDK's updates keep both lists current. */
final class Currencies {
    static final String RULE = "must be the ISO 4217 code of a currency that is in use, such as USD";

    /** A stored order may have any of these, and its repeat must still find it. */
    static final Set<String> KNOWN =
            Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(toUnmodifiableSet());

    /** Each country's own. The JDK names VED for Venezuela, where payments are made in VES. */
    private static final Set<String> IN_USE = Stream.concat(
                    Stream.of(Locale.getISOCountries())
                            .flatMap(country -> Stream.ofNullable(Currency.getInstance(Locale.of("", country))))
                            .map(Currency::getCurrencyCode),
                    Stream.of("VES"))
            .collect(toUnmodifiableSet());

    private Currencies() {}

    static boolean isInUse(String code) {
        return IN_USE.contains(code);
    }
}
