package larkspur.load;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Rates as people type them: 25000, 25,000, 25_000, 25k, 25000/s or 0.5. */
final class RateConverter implements ITypeConverter<Double> {
    private static final Pattern RATE = Pattern.compile("([1-9]\\d{0,2}(?:[,_ ]\\d{3})+|\\d*\\.?\\d+)(k?)(?:/s)?");

    @Override
    public Double convert(String typed) {
        Matcher rate = RATE.matcher(typed.strip().toLowerCase(Locale.ROOT));
        if (!rate.matches()) {
            throw new TypeConversionException("'" + typed + "' is not a number of orders a second, like 500 or 25k");
        }
        return Double.parseDouble(rate.group(1).replaceAll("[,_ ]", ""))
                * (rate.group(2).isEmpty() ? 1 : 1_000);
    }
}
