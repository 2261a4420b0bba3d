package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request's query parameters. */
final class Query {
    static final Query NONE = new Query(Map.of());

    private static final int DEFAULT_LIMIT = 20;
    private static final int MAX_LIMIT = 100;
    private static final Pattern WHOLE_NUMBER = Pattern.compile("\\d{1,18}");
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?(ms|s|m|)");

    private final Map<String, String> values;

    private Query(Map<String, String> values) {
        this.values = values;
    }

    /** An unknown name is refused: ignoring a misspelt {@code dry_run} would do what was meant to be previewed. */
    static Query parse(String raw, List<String> known) {
        if (raw.isEmpty()) {
            return NONE;
        }
        Map<String, String> values = new HashMap<>();
        for (String pair : raw.split("&", -1)) {
            if (pair.isEmpty()) {
                continue;
            }
            String[] parts = pair.split("=", 2);
            String name = decode(parts[0], "query");
            if (!known.contains(name)) {
                throw Problem.invalid(
                        name,
                        "is not a parameter of this request, which takes "
                                + (known.isEmpty() ? "none" : String.join(", ", known)));
            }
            if (values.put(name, parts.length == 1 ? "" : decode(parts[1], name).strip()) != null) {
                throw Problem.invalid(name, "is given twice");
            }
        }
        return new Query(values);
    }

    static boolean isEncoded(String text) {
        return text.indexOf('%') >= 0 || text.indexOf('+') >= 0;
    }

    static String decode(String encoded, String field) {
        try {
            return isEncoded(encoded) ? URLDecoder.decode(encoded, UTF_8) : encoded;
        } catch (IllegalArgumentException e) {
            throw Problem.invalid(field, "has a % that is not followed by two hexadecimal digits");
        }
    }

    /** Empty if it is absent. */
    String text(String name) {
        return values.getOrDefault(name, "");
    }

    int limit() {
        return (int) number("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
    }

    long number(String name, long min, long max, long absent) {
        String text = text(name);
        if (text.isEmpty()) {
            return absent;
        }
        long number = WHOLE_NUMBER.matcher(text).matches() ? Long.parseLong(text) : -1;
        if (number < min || number > max) {
            throw Problem.invalid(name, "must be a whole number from " + min + " to " + max);
        }
        return number;
    }

    /** Zero if it is absent. */
    Duration duration(String name, Duration max) {
        if (text(name).isEmpty()) {
            return Duration.ZERO;
        }
        Matcher parts = DURATION.matcher(text(name).toLowerCase(Locale.ROOT));
        if (parts.matches()) {
            int unitMillis = parts.group(2).equals("ms") ? 1 : parts.group(2).equals("m") ? 60_000 : 1000;
            long millis = new BigDecimal(parts.group(1))
                    .multiply(BigDecimal.valueOf(unitMillis))
                    .longValue();
            if (millis <= max.toMillis()) {
                return Duration.ofMillis(millis);
            }
        }
        throw Problem.invalid(name, "must be a time of up to " + max.toSeconds() + "s, such as 20s or 500ms");
    }

    /** A flag that is named without a value is set. */
    boolean flag(String name) {
        return switch (values.getOrDefault(name, "false").toLowerCase(Locale.ROOT)) {
            case "", "true", "1" -> true;
            case "false", "0" -> false;
            case String _ -> throw Problem.invalid(name, "must be true or false");
        };
    }
}
